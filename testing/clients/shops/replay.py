#!/usr/bin/env python3
"""Replays conversations with OpenSearch against a server, and compares its answers with the recorded ones.

    replay.py URL [FILE...]            # all of this folder's conversations, unless some are named
    replay.py --record URL FILE...     # takes the answers from the OpenSearch at that URL

A conversation has one request a line: `[METHOD, PATH, BODY, STATUS, ANSWER]`. A body that is a list is sent as lines.
To add a request, write its first three members, and record. Of an answer only what `gist` picks is kept.
"""

import gzip
import json
import math
import pathlib
import sys
import urllib.error
import urllib.request

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
COMPARED = "aggregations", "suggest", "tokens", "count", "found", "_source", "errors", "result", "terminated_early", "template_output"
OF_A_HIT = "_index", "_id", "_score", "_source", "sort", "fields", "highlight"


def send(url, method, path, body):
    lines = body if isinstance(body, list) else [] if body is None else [body]
    data = "".join(json.dumps(line) + "\n" for line in lines).encode() or None
    request = urllib.request.Request(url + path, data, {"content-type": "application/json"}, method=method)
    try:
        answer = HTTP.open(request)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    return answer.status, json.loads(answer.read() or "{}")


def gist(path, answer, is_scored=True):
    if not isinstance(answer, dict) or "error" in answer:
        return {}
    if path.endswith(("/_mapping", "/_alias")) and "acknowledged" not in answer:
        return answer
    kept = {key: answer[key] for key in COMPARED if key in answer}
    for entry in (entry for entries in kept.get("suggest", {}).values() for entry in entries):
        for option in entry["options"]:
            option.pop("_ignored", None)
            if not is_scored:
                option.pop("score", None)
    if "responses" in answer:
        kept["responses"] = [gist(path, each, is_scored) for each in answer["responses"]]
    if "hits" in answer:
        keys = [key for key in OF_A_HIT if key != "_score" or is_scored]
        hits = [{key: hit[key] for key in keys if key in hit} for hit in answer["hits"]["hits"]]
        # Hits that tie fall in another order here.
        rank = lambda hit: hit.get("sort") or f"{hit.get('_score') or 0:.3g}"
        first = lambda hit: next(place for place, other in enumerate(hits) if rank(other) == rank(hit))
        kept["hits"] = sorted(hits, key=lambda hit: (first(hit), hit["_index"], hit["_id"]))
        kept["total"] = answer["hits"].get("total")
    return kept


def agree(ours, theirs):
    if isinstance(ours, dict) and isinstance(theirs, dict):
        # OpenSearch adds an empty `meta` to some filters.
        keys = {key for key in [*ours, *theirs] if (key, theirs.get(key)) != ("meta", {})}
        return all(key in ours and key in theirs and agree(ours[key], theirs[key]) for key in keys)
    if isinstance(ours, list) and isinstance(theirs, list):
        return len(ours) == len(theirs) and all(map(agree, ours, theirs))
    if isinstance(ours, float) and isinstance(theirs, float):
        return math.isclose(ours, theirs, rel_tol=1e-4)
    return ours == theirs


def replay(url, file, records):
    open_file = gzip.open if file.suffix == ".gz" else open
    with open_file(file, "rt", encoding="utf-8") as lines:
        steps = [json.loads(line) for line in lines]
    differences = 0
    for number, step in enumerate(steps, 1):
        method, path, body = step[:3]
        status, answer = send(url, method, path, body)
        # Searchkick's tests delete documents, which OpenSearch goes on counting in its scores.
        kept = gist(path, answer, is_scored=not file.name.startswith("searchkick"))
        # OpenSearch says so of some other searches too.
        if "terminate_after" not in f"{path}{body}":
            kept.pop("terminated_early", None)
        if records:
            step[3:] = status, kept
        elif status != step[3] or not agree(kept, step[4]):
            differences += 1
            print(f"{file.name}:{number}: {method} {path} {json.dumps(body)[:600]}")
            print(f"  OpenSearch: {step[3]} {json.dumps(step[4], ensure_ascii=False)[:1500]}")
            print(f"  here:       {status} {json.dumps(kept or answer, ensure_ascii=False)[:1500]}")
    if records:
        with open_file(file, "wt", encoding="utf-8") as out:
            out.writelines(json.dumps(step, ensure_ascii=False, separators=(",", ":")) + "\n" for step in steps)
    print(f"{file.name}: {len(steps)} requests, {differences} differences")
    return differences


if __name__ == "__main__":
    url, *names = [argument for argument in sys.argv[1:] if argument != "--record"]
    files = [pathlib.Path(name) for name in names] or sorted(pathlib.Path(__file__).parent.glob("*.jsonl*"))
    sys.exit(sum(replay(url, file, "--record" in sys.argv) for file in files) > 0)
