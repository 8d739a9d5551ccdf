#!/usr/bin/env python3
"""At cluster version 8, the new build already runs the scripts of searches and of writes by a query by the rules of version 9.

So one search of one point in time has other buckets on each build. And a task that is running when its gateway is restarted with the new build fails half way,
with the first documents updated and the others not. Its script takes the least of a list.

Promised (34, 95, 293): equal requests at one epoch get equal answers on every replica. No request fails for an upgrade, and until it is finished,
searches keep their old answers and writes their old rules.
Cause: `update` in `script/update.rs` goes by `ClusterVersion::NEWEST`, and `Runner` in `script/runner.rs` never sets `is_version_8`.
Control: the same restarts with the old build.

PREVIOUS is the program of the last release, b6cd905b.
"""
from mixed_builds import *

COUNT = 200


def trial(binary):
    with cluster_of(previous(), 11200) as cluster:
        cluster.must("PUT", "/shop", {"mappings": {"properties": {"prices": {"type": "float"}, "least": {"type": "float"}, "listed": {"type": "date"}}}})
        cluster.must("POST", "/shop/_bulk", [{"index": {}}, {"prices": [10.5, 4.5], "listed": "2030-01-31"}] * COUNT)
        pit = cluster.must("POST", "/shop/_search/point_in_time?keep_alive=5m")["pit_id"]
        script = {"script": "ctx._source.least = Collections.min(ctx._source.prices)"}
        task = cluster.must("POST", "/shop/_update_by_query?wait_for_completion=false&scroll_size=10&requests_per_second=15", script)["task"]
        time.sleep(3)
        restart(cluster, binary, "a1")
        search = {"size": 0, "pit": {"id": pit}, "aggs": {"days": {"terms": {"script": "doc['listed'].value.toString()"}}}}
        keys = {cluster.must("POST", "/_search", search, via=via)["aggregations"]["days"]["buckets"][0]["key"] for via in ["a1", "b1"] * 10}
        wrong = [f"one search of one point in time gave the buckets {sorted(keys)}"] * (len(keys) > 1)

        restart(cluster, binary, "b1", "c1")
        ended = cluster.must("GET", f"/_tasks/{task}?wait_for_completion=true&timeout=60s")
        updated = cluster.must("POST", "/shop/_count", {"query": {"exists": {"field": "least"}}})["count"]
        assert cluster.status()["cluster_version"] == 9
        return wrong + [f"the task updated {updated} of {COUNT}: {str(ended.get('error') or ended['response']['failures'])[:300]}"] * (updated < COUNT)


def body():
    assert not trial(previous()), "the control failed"
    return "; ".join(trial(NEW))


judge(body)
