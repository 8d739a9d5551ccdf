#!/usr/bin/env python3
"""Sends generated scripted updates to Epochal and to OpenSearch, and compares the documents that they leave.

    updates.py EPOCHAL_URL OPENSEARCH_URL [--seed N] [--count N]

Each update must store what OpenSearch stores, or fail and change nothing. It must fail where OpenSearch does. Only the order of keys,
the spelling of numbers and the last bit of `Math` may differ. The updates that fail only here are counted by their reason.
It uses the index `updates`, and lifts OpenSearch's limit on compilations.
"""
import argparse, collections, concurrent.futures, json, math, random, re, sys
from painless import FORMS, Writer
from scripts import Server

BATCH = 500


def outcomes(server, updates):
    """For each update, its result or the reason of its failure, and the document afterwards."""
    def bulk(lines):
        answer = server.send("POST", "/updates/_bulk", "".join(json.dumps(line) + "\n" for pair in lines for line in pair))
        return [outcome for item in answer["items"] for outcome in item.values()]

    server.send("DELETE", "/updates")
    server.send("PUT", "/updates", {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": False}})
    assert all(item["status"] == 201 for item in bulk(({"index": {"_id": str(id)}}, document) for id, (_, document, _) in enumerate(updates)))
    items = bulk(({"update": {"_id": str(id)}}, {"script": script}) for id, (script, _, _) in enumerate(updates))
    documents = server.send("POST", "/updates/_mget", {"ids": [str(id) for id in range(len(updates))]})["docs"]
    return [(item.get("result"), reason_of(item.get("error")), document.get("_source")) for item, document in zip(items, documents, strict=True)]


def reason_of(error):
    return error and f"{error['type']}: {error['reason']}; {reason_of(error.get('caused_by')) or ''}"


def differences(ours, theirs):
    """The members in which two documents differ."""
    def alike(name, a, b):
        if name == "math" and a and b and len(a) == len(b) and all(type(it) is float for it in a + b):
            return all(math.nextafter(x, y) == y for x, y in zip(a, b))
        return json.dumps(a, sort_keys=True) == json.dumps(b, sort_keys=True)

    ours, theirs = ours or {}, theirs or {}
    return {name: pair for name in ours | theirs if not alike(name, *(pair := (ours.get(name, "absent"), theirs.get(name, "absent"))))}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs=2)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--documents", type=int, default=2, help="for each script")
    options = parser.parse_args()
    writer, tally, refusals = Writer(random.Random(options.seed)), collections.Counter(), collections.defaultdict(list)
    unproven = {(kind, form) for kind, forms in FORMS.items() for form in forms if form}
    Server(options.urls[1]).send("PUT", "/_cluster/settings", {"transient": {"script.max_compilations_rate": "1000000/1m"}})
    print("seed", options.seed, flush=True)
    while tally.total() < options.count:
        updates = []
        while len(updates) < min(BATCH, options.count - tally.total()):
            source = writer.script()
            updates += [({"source": source, "params": writer.values()}, writer.document(), writer.used) for _ in range(options.documents)]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            both = list(pool.map(lambda url: outcomes(Server(url), updates), options.urls))
        for (script, before, forms), (result, reason, ours), (their_result, their_reason, theirs) in zip(updates, *both):
            wrong = differences(ours, before if reason else theirs)
            verdict = "different" if wrong or result not in (None, their_result) else "same" if result else "both fail" if their_reason else "only Epochal fails"
            tally[verdict] += 1
            if verdict == "same":
                unproven -= forms
            elif verdict == "only Epochal fails":
                refusals[re.sub(r"(?s) at line .*?, near \[.{0,40}\]:", ":", reason)].append(script["source"])
            elif verdict == "different":
                print(json.dumps({**script, "document": before, "Epochal": reason or result, "OpenSearch": their_reason or their_result, "differences": wrong}), flush=True)
    for reason, sources in sorted(refusals.items(), key=lambda pair: -len(pair[1])):
        print(f"{len(sources):6} failed only here: {ascii(reason)}\n       such as {ascii(min(sources, key=len))}")
    print(f"These forms were in no update that both applied: {sorted(unproven)}")
    print("seed", options.seed, dict(tally))
    return tally["different"] > 0


if __name__ == "__main__":
    sys.exit(main())
