#!/usr/bin/env python3
"""Some endpoint of a follower or of a fenced source answers from an old state without a mark, or gives a change a final answer.

Promised (docs/disaster-recovery.md): there, every read is marked or refused, and every write and every change of a definition gets a 503.

The tour of every endpoint is made at both: with names that the cluster has and with names that it lacks, with and without a key and a `min_epoch`.
"""
from every_endpoint import TOUR
from follow_common import *

# What each cluster has for itself.
OWN = re.compile(r"/($|metrics|_nodes|_cluster|_tasks|_snapshot(?!.*_restore)|_cat/(health|nodes|plugins|snapshots)|_render|_epochal/(?!fills|restore)|.*_rethrottle)")
READS = re.compile(r".*/(_search|_count|_mget|_msearch|_validate|_explain|_analyze|_refresh|_flush|_forcemerge)(?!/pipeline)")
PIPELINE = {"phase_results_processors": [{"score-ranker-processor": {"combination": {"technique": "rrf"}}}]}
MORE = [("PUT", "/_search/pipeline/ranks@", PIPELINE), ("GET", "/_search/pipeline/ranks@", None), ("GET", "/shop@/_codebooks", None), ("GET", "/shop@/_field_caps?fields=*", None),
        ("POST", "/_bulk", [{"update": {"_index": "shop@", "_id": "1"}}, {"script": {"id": "raise@"}}]), ("DELETE", "/_search/pipeline/ranks@", None)]


def named(part, suffix):
    return json.loads(json.dumps(part).replace("@", suffix))


def send(cluster, method, path, body, headers):
    text = "".join(json.dumps(line) + "\n" for line in body) if isinstance(body, list) else body and json.dumps(body)
    link = cluster.connect()
    link.request(method, path, text, {"Content-Type": "application/json", **headers})
    reply = link.getresponse()
    return reply.status, reply.getheader("Epochal-Stale"), reply.read().decode()


def lapses(cluster):
    for suffix in ("-old", "-new"):
        for number, (method, path, body) in enumerate(named(TOUR + MORE, suffix)):
            if OWN.match(path) or "$" in json.dumps([path, body]) or path.endswith("/_all"):
                continue
            if method in ("GET", "HEAD") or READS.match(path):
                for allowance in ("", f"{'&' if '?' in path else '?'}min_epoch=0"):
                    status, mark, said = send(cluster, method, path + allowance, body, {})
                    if status not in (400, 503) and not mark and '"status":503' not in said and '"stale":true' not in said:
                        yield f"{status} for {method} {path}{allowance}"
            else:
                for headers in ({}, key(f"{suffix} {number}")):
                    if (status := send(cluster, method, path, body, headers)[0]) != 503:
                        yield f"{status} for {method} {path}"


def body():
    source = site()
    for method, path, sent in named(TOUR + MORE, "-old"):
        if method in ("PUT", "POST") and not OWN.match(path) and not READS.match(path) and "_reindex" not in path and "wait_for_completion" not in path:
            send(source, method, path, sent, {})
    source.register(continuous=True)
    source.saves(epoch := source.write("shop-old", "last", {}))
    follower = follower_of()
    follower.reaches(epoch)
    found = {"the follower": sorted(set(lapses(follower)))}
    follower.surely("promote")
    found["the fenced source"] = sorted(set(lapses(source)))
    return any(found.values()) and found


judge(body)
