#!/usr/bin/env python3
"""Compares Epochal's analysis of every code point with OpenSearch's `_analyze`. See README.md."""
import argparse
import itertools
import json
import multiprocessing
import pathlib
import random
import subprocess
import sys
import urllib.request
import zlib

ROOT = pathlib.Path(__file__).resolve().parents[2]
RECORD = ROOT / "crates/source/tests/code_points.json"
INDEX = "code-points"
ANALYSIS = {"analyzer": {"folding": {"tokenizer": "standard", "filter": ["asciifolding"]}}}
TEXTS_AT_ONCE = 2048

# Each `?` is the code point. Between them, these show every property that the tokenizer looks at.
CONTEXTS = ["?", "??", "a?a", "1?1", "a.?", "1,?", "ア?ア", "ก?ก", "א?א", "?\"?", "★?★", "★\u200d?", "\u200d?🏽",
            "?\ufe0f\u20e3", "★\ufe0f?\U000e007f", "🇫?"]
# One of each kind.
KINDS = "aא1٣アあ東々กัー_.:,'\" #\u0301\u200d\ufe0e\ufe0f★👍🏽Ⓜ\U000e0067\U000e007f\u20e3🇫"
CASES = [
    *({"analyzer": "standard", "context": context} for context in CONTEXTS),
    {"analyzer": "folding", "context": "a?a 1?1"},
    {"analyzer": "standard", "characters": KINDS, "length": 4},
    {"analyzer": "standard", "characters": "aא1ア_.,'\"", "length": 6},
    {"analyzer": "standard", "characters": "★👍🏽\u200d\ufe0f\u0301\U000e0067\U000e007f ", "length": 6},
]


def texts_of(case):
    if "context" in case:
        points = itertools.chain(range(0xD800), range(0xE000, 0x110000))
        return (case["context"].replace("?", chr(point)) for point in points)
    return map("".join, itertools.product(case["characters"], repeat=case["length"]))


def long_texts():
    """Words that reach the limit of 255 UTF-16 units, with anything at the place where they are cut."""
    dice = random.Random(1)
    for _ in range(50_000):
        yield dice.choice("a1アก𐐀") * dice.choice([125, 126, 252, 253]) + "".join(dice.choices(KINDS + "aaaa1111", k=6))


def batches(texts):
    while batch := list(itertools.islice(texts, TEXTS_AT_ONCE)):
        yield batch


def ask(url, method, path, body=None):
    request = urllib.request.Request(url + path, body and json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def start_worker(url, program):
    global peer, analyzer_process
    peer = url
    analyzer_process = subprocess.Popen([program, json.dumps(ANALYSIS)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def analyze(analyzer, texts):
    """OpenSearch's words and Epochal's. No word crosses the end of a line."""
    text = "\n".join(texts)
    answer = ask(peer, "POST", f"/{INDEX}/_analyze?filter_path=tokens.token", {"analyzer": analyzer, "text": text})
    analyzer_process.stdin.write(json.dumps([analyzer, text]).encode() + b"\n")
    analyzer_process.stdin.flush()
    return [it["token"] for it in answer.get("tokens", [])], json.loads(analyzer_process.stdout.readline())


def differences(analyzer, texts, theirs, ours):
    if theirs == ours:
        return []
    if len(texts) == 1:
        return [f"{analyzer}: {texts[0]!a} gives {ours!a}, and in OpenSearch {theirs!a}"]
    halves = texts[:len(texts) // 2], texts[len(texts) // 2:]
    found = [line for half in halves for line in differences(analyzer, half, *analyze(analyzer, half))]
    return found or [f"{analyzer}: the texts from {texts[0]!a} to {texts[-1]!a} differ only when they are joined"]


def compare(job):
    analyzer, texts = job
    theirs, ours = analyze(analyzer, texts)
    return len(texts), "".join(word + " " for word in theirs).encode(), differences(analyzer, texts, theirs, ours)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--opensearch", default="http://127.0.0.1:9200", metavar="URL")
    # Off, since it replaces what a test expects. Give it for a new OpenSearch. There is no gain to measure. See
    # journal/features/every-code-point.md.
    parser.add_argument("--record", action="store_true", help=f"write the checksums of OpenSearch's words to {RECORD.name}")
    options = parser.parse_args()

    build = ["cargo", "build", "-q", "-p", "epochal-source", "--example", "analyze", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(build, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    program = next(filter(None, (json.loads(message).get("executable") for message in messages)))
    version = ask(options.opensearch, "GET", "/")["version"]
    ask(options.opensearch, "DELETE", f"/{INDEX}?ignore_unavailable=true")
    ask(options.opensearch, "PUT", f"/{INDEX}", {"settings": {"analysis": ANALYSIS, "analyze.max_token_count": 1_000_000}})

    totals = {"texts": 0, "differences": 0}
    with multiprocessing.Pool(4, start_worker, (options.opensearch, program)) as pool:

        def checksum(analyzer, texts):
            crc = 0
            for count, words, found in pool.imap(compare, ((analyzer, batch) for batch in batches(texts))):
                crc = zlib.crc32(words, crc)
                totals["texts"] += count
                totals["differences"] += len(found)
                for line in found:
                    print(line, flush=True)
            return crc

        cases = [{**case, "crc32": checksum(case["analyzer"], texts_of(case))} for case in CASES]
        checksum("standard", long_texts())
    ask(options.opensearch, "DELETE", f"/{INDEX}")

    if options.record:
        head = json.dumps({"opensearch": version["number"], "lucene": version["lucene_version"], "analysis": ANALYSIS})
        RECORD.write_text(head[:-1] + ', "cases": [\n' + ",\n".join(map(json.dumps, cases)) + "\n]}\n")
    print("{texts:,} texts, {differences:,} differences".format(**totals))
    return totals["differences"] > 0


if __name__ == "__main__":
    sys.exit(main())
