#!/usr/bin/env python3
"""One completion suggester takes its gateway far past `--memory`, because of one document of 80 KB.

The field takes a context from the keyword `tags`. One document has 7,000 inputs and 7,000 tags, and is accepted. A suggester
then asks for the context `t` with `"prefix": true`. The gateway, which was given 1G, makes a set of all 7,000 tags for each
of the 7,000 inputs. The guard here kills it at 2 GB, as a container's limit would. The document stays, so every later
suggester of that kind does the same to whichever gateway takes it.

Promises 82 (API.md: no request, however costly, takes a node down), 85 and 299 (docs/overload.md).

Cause: `Suggester::best_of` in crates/suggest/src/completion.rs keeps a `Found` for every input, each with its own copy of the
contexts that fit, and cuts the list down only at the end. `consider` charges just 40 bytes for each byte of the source. The
limit on inputs times contexts in `completions` (crates/source/src/structured.rs) does not count those that come by a `path`.

The control asks the same of a document with 7,000 inputs and one tag. It would also be right to refuse the document, or the search.
"""
from bystanders import *

CONTEXT = {"name": "tag", "type": "category", "path": "tags"}
MAPPING = {"mappings": {"properties": {"tags": {"type": "keyword"}, "name": {"type": "completion", "contexts": [CONTEXT]}}}}
OPTIONS = {"field": "name", "contexts": {"tag": [{"context": "t", "prefix": True}]}}
SEARCH = {"_source": False, "suggest": {"names": {"prefix": "a", "completion": OPTIONS}}}


def attack(cluster):
    cluster.must("PUT", "/shop", MAPPING)
    cluster.must("PUT", "/shop/_doc/1?timeout=30s", {"name": ["a"] * 7000, "tags": ["t0"]})
    answer = cluster.must("POST", "/shop/_search?timeout=60s", SEARCH)
    say(f"control: the largest node took {cluster.peak_mb} MB")
    assert len(answer["suggest"]["names"][0]["options"]) == 1 and cluster.peak_mb < 1024
    status, _ = cluster.ask("PUT", "/shop/_doc/1?timeout=30s", {"name": ["a"] * 7000, "tags": [f"t{n}" for n in range(7000)]})
    assert status in (200, 400), status
    status, answer = cluster.ask("POST", "/shop/_search?timeout=60s", SEARCH)
    say(f"with 7,000 tags: {status} {str(answer)[:150]}; the largest node took {cluster.peak_mb} MB")
    if cluster.peak_mb > 1024 or not all(map(cluster.pid, cluster.names)):
        return f"one suggester took a node to {cluster.peak_mb} MB of --memory 1G; killed by the guard: {cluster.killed}"


Guarded(17030).attack(attack)
