#!/usr/bin/env python3
"""Beside one bulk of up to 10 MB, or one small edit, another client's write fails although it has the default `timeout`.

Promised (contract, Failures): no request, however costly, stops other clients' writes.
Cause: epochs are applied in order, so a write waits for the whole of any request that was sealed before it. The budget of
an epoch (model/src/cost.rs) bounds that wait only as far as its prices are true.
It judges three nodes with the default `--memory` on six quiet cores. ONLY is a regular expression for the names of shapes.
Control: the same writes before each request.
"""
import itertools, re
from bystanders import *

ROOM = 10 << 20
TEXT, KEYWORD, LONG = ({"type": it} for it in ("text", "keyword", "long"))
NEW = {"index": {}}
NUMBERS = itertools.count()


def words(count):
    """No two are ever the same."""
    return [f"{next(NUMBERS) * 2654435761 % 16 ** 8:x}" for _ in range(count)]


def prose(count):
    return " ".join(words(count))


def bulk(item, count=None):
    """As many of `item(number)` as fit, each a list of lines."""
    text, size = [], 0
    for number in itertools.islice(itertools.count(), count):
        text.append("".join(json.dumps(line, separators=(",", ":"), ensure_ascii=False) + "\n" for line in item(number)).encode())
        if (size := size + len(text[-1])) > ROOM:
            return b"".join(text[:-1])
    return b"".join(text)


def load(document, count=None):
    return lambda: ("POST", "_bulk", bulk(lambda n: [{"index": {"_id": n}}, document(n)], count))


def update(body, ids, count=None):
    return lambda: ("POST", "_bulk", bulk(lambda n: [{"update": {"_id": n % ids}}, body(n)], count))


def delete(count):
    return lambda: ("POST", "_bulk", bulk(lambda n: [{"delete": {"_id": n}}], count))


def create(settings={}, options={}, **fields):
    definition = {"settings": {"mapping.total_fields.limit": 10_000, **settings}, "mappings": {"properties": {"n": LONG, **fields}, **options}}
    return lambda: ("PUT", "", definition)


def analyzed(tokenizer="whitespace", **part):
    return create({"analysis": {"filter": {"part": part}, "analyzer": {"cut": {"tokenizer": tokenizer, "filter": ["part"]}}}}, t={**TEXT, "analyzer": "cut"})


def copies(field, count):
    return {**field, "fields": {f"f{n}": field for n in range(count)}}


def outgrown(field, value, count):
    return [create(t=field), load(lambda _: {"t": value()}, 1), lambda: ("PUT", "_mapping", {"properties": {"t": copies(field, count)}})]


def scripted(step, rounds):
    source = f"def x = 0.7, s = 'ab', l = [3, 1], m = [:]; for (int i = 0; i < {rounds}; i++) {{ {step} }} ctx._source.n++"
    return [create(), load(lambda _: {"n": 0}, 1000), update(lambda _: {"script": source}, 1000)]


def patch(n):
    return {"doc": {"n": n + 1}}


def edit():
    return "POST", "_update/0", patch(0)


WIDE = {f"attribute_{n}": LONG for n in range(9000)}
# The last request of each is the one that is judged.
SHAPES = {
    "empty documents": [create(), lambda: ("POST", "_bulk", bulk(lambda _: [NEW, {}]))],
    "deletes": [create(), delete(None)],
    "one id again and again": [create(), lambda: ("POST", "_bulk", bulk(lambda n: [{"index": {"_id": 0}}, {"n": n}]))],
    "titles": [create(t=TEXT), load(lambda _: {"t": prose(32)})],
    "titles in 8 fields": [create(t=copies(TEXT, 7)), load(lambda _: {"t": prose(4)})],
    "titles in 200 fields": [create(t=copies(TEXT, 200)), load(lambda _: {"t": prose(4)})],
    "letters in 200 fields": [create(t=copies(KEYWORD, 200)), load(lambda n: {"t": n % 10})],
    "books": [create(t=TEXT), load(lambda _: {"t": prose(8000)})],
    "books in 8 fields": [create(t=copies(TEXT, 7)), load(lambda _: {"t": prose(1000)})],
    "one book": [create(t=TEXT), load(lambda _: {"t": prose(900_000)})],
    "keywords": [create(t=KEYWORD), load(lambda _: {"t": words(1000)})],
    "keywords in 8 fields": [create(t=copies(KEYWORD, 7)), load(lambda _: {"t": words(100)})],
    "numbers in 8 fields": [create(t=copies(LONG, 7)), load(lambda _: {"t": list(range(1000))})],
    "n-grams": [analyzed(type="ngram", min_gram=1, max_gram=8), load(lambda _: {"t": prose(10)})],
    "shingles": [analyzed(type="shingle", max_shingle_size=8), load(lambda _: {"t": prose(100)})],
    "patterns": [analyzed("keyword", type="pattern_replace", pattern=".*z|[0-9]", replacement="$0"), load(lambda _: {"t": prose(20)})],
    "stems": [create(t=copies({**TEXT, "analyzer": "greek"}, 7)), load(lambda _: {"t": "ανθρώπων " * 100})],
    "as you type": [create(t={"type": "search_as_you_type", "max_shingle_size": 4}), load(lambda _: {"t": prose(30)})],
    "completions": [create(t={"type": "completion", "analyzer": "standard"}), load(lambda _: {"t": [prose(5) for _ in range(5)]})],
    "features": [create(t={"type": "rank_features"}), load(lambda _: {"t": dict.fromkeys(words(100), 1)})],
    "flat objects": [create(t={"type": "flat_object"}), load(lambda _: {"t": dict.fromkeys(words(100), 1)})],
    "nested objects": [create(t={"type": "nested", "properties": {"k": copies(KEYWORD, 7)}}), load(lambda _: {"t": [{"k": it} for it in words(1000)]})],
    "empty nested objects": [create(t={"type": "nested"}), load(lambda _: {"t": [{}] * 10_000})],
    "dates": [create(t=copies({"type": "date", "format": "||".join(["yyyy-MM-dd HH"] * 15 + ["yyyy-MM-dd"])}, 7)), load(lambda _: {"t": ["2025-01-31"] * 100})],
    "a wide index": [create(**WIDE), load(lambda n: {f"attribute_{(30 * n + it) % 9000}": n for it in range(30)})],
    "one field each of a wide index": [create(**WIDE), load(lambda n: {f"attribute_{n % 9000}": n})],
    "empty documents of a wide index": [create(**WIDE), load(lambda _: {})],
    "new fields": [create(), load(lambda n: {f"f{n % 4000}": "a"})],
    "replaced titles": [create(t=copies(TEXT, 3)), *[load(lambda _: {"t": prose(8)})] * 2],
    "recorded changes": [create({"changes": "both"}, t=TEXT), load(lambda _: {"t": prose(50)}), update(patch, 20_000)],
    "patches of one listing": [create(t=TEXT), load(lambda _: {"t": prose(50)}, 1), update(patch, 1)],
    "patches of books": [create(t=TEXT), load(lambda _: {"t": prose(5000)}, 200), update(patch, 200)],
    "patches of keywords": [create(t=KEYWORD), load(lambda _: {"t": words(100)}, 8000), update(patch, 8000)],
    "scripts that calculate": scripted("x = Math.pow(1.0001, Math.tan(1e300 * x))", 1000),
    "scripts that parse": scripted(f"x = Double.parseDouble('{HARD_NUMBER}')", 100),
    "scripts that fill maps": scripted("m['k' + i] = [i]", 1000),
    "an edit of outgrown words": [*outgrown(TEXT, lambda: prose(50_000), 200), edit],
    "an edit of far outgrown words": [*outgrown(TEXT, lambda: prose(50_000), 900), edit],
    "an edit of outgrown keywords": [*outgrown(KEYWORD, lambda: words(50_000), 80), edit],
    "an edit of outgrown numbers": [*outgrown(LONG, lambda: list(range(200_000)), 200), edit],
}


def fails_others(cluster, name, steps):
    def send(method, path, body):
        status, answer = cluster.ask(method, f"/shop/{path}?timeout=120s&filter_path=items.*.status,error.reason", body, timeout=130)
        items = [next(iter(item.values()))["status"] for item in answer.get("items", [])]
        return status, {it: items.count(it) for it in set(items)} or answer

    for step in steps[:-1]:
        assert (outcome := send(*step()))[0] == 200, (name, outcome)
    request = steps[-1]()
    assert until(cluster.takes_writes, 60), "the control failed"
    with writer(cluster, "a1") as near, writer(cluster, "c1") as far:
        outcome = send(*request)
        time.sleep(2)
    failures = near.failures + far.failures
    say(f"{name}: {outcome}; other writes took up to {max(near.longest, far.longest):.1f} s, and these failed: {failures}")
    assert until(lambda: cluster.ask("DELETE", "/shop?timeout=60s")[0] in (200, 404), 120)
    return failures


def attack(cluster):
    shapes = [it for it in SHAPES.items() if re.search(os.environ.get("ONLY", ""), it[0])]
    failed = [name for name, steps in shapes if fails_others(cluster, name, steps)]
    return failed and f"another client's writes failed beside: {', '.join(failed)}"


use_few_cores(6)
Guarded(19300, memory="8G", kill_mb=8192).attack(attack)
