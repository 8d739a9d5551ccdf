#!/usr/bin/env python3
"""A key with a filter can read other sellers' nested values, letter for letter, from whether a search is refused.

Bob's listings have 40,000 nested orders, each with a random voucher code. Ann's key sees only her own listing, which has none of them. A
pattern in nested objects gets a 400 once it covers over 16,384 terms, and that counts the hidden ones too. A `regexp` can stand for a range of words, so the bound at which 200 turns into 400 is
exactly a hidden code, and some 60 searches find it. Moving the other bound gives further ones. As a side effect, Ann's own wide patterns are refused
because of documents that do not exist for her.

Promise 177 (docs/security.md: "A `filter` holds", and "What would tell of all documents gets a 403"). The documented exception is only that scores and
fuzzy words "give away a little of how common a word is".

Cause: `Searcher::words_in` in crates/search/src/gateway/expand.rs walks the whole index's dictionary, and `Reader::search` passes its refusal on.
`without_secrets` in crates/gateway/src/read/sight.rs looks only at errors of scripts.

The control does the same in an index without Bob's listings, and shows that Ann's searches find none of his. It would also be right to give such a key a 403.
"""
from bystanders import *
import random, string

MAPPING = {"mappings": {"properties": {"seller": {"type": "keyword"}, "orders": {"type": "nested"}}}}
LETTERS, LENGTH = string.ascii_lowercase, 12


def read_one(cluster, index, start):
    """The least word at which the range from `start` is refused."""
    def is_refused(end):
        earlier = [(end[:at], "".join(it for it in LETTERS if it < end[at] and (at > 0 or it >= start))) for at in range(len(end))]
        pattern = "|".join([f"{before}[{letters}].*" for before, letters in earlier if letters] + [end])
        query = {"nested": {"path": "orders", "query": {"regexp": {"orders.voucher.keyword": pattern}}}}
        return cluster.ask("POST", f"/{index}/_count?timeout=30s", {"query": query}, key="ann")[0] == 400

    if is_refused(start) or not is_refused("z" * LENGTH):
        return None
    word = ""
    while len(word) < LENGTH:
        low, high = 0, len(LETTERS) - 1
        while low < high:
            middle = (low + high) // 2
            low, high = (low, middle) if is_refused((word + LETTERS[middle]).ljust(LENGTH, "z")) else (middle + 1, high)
        word += LETTERS[low]
    return word


def attack(cluster):
    codes = ["".join(random.choices(LETTERS, k=LENGTH)) for _ in range(40000)]
    for index in ("control", "listings"):
        cluster.must("PUT", f"/{index}", MAPPING)
        cluster.must("PUT", f"/{index}/_doc/ann", {"seller": "ann", "orders": [{"voucher": "mine"}]})
    listings = [{"seller": "bob", "orders": [{"voucher": it} for it in codes[at:at + 20]]} for at in range(0, len(codes), 20)]
    for at in range(0, len(listings), 500):
        cluster.must("POST", "/listings/_bulk?timeout=60s", [line for it in listings[at:at + 500] for line in ({"index": {}}, it)])
    cluster.add_key("ann", {"filter": {"term": {"seller": "ann"}}})
    assert cluster.must("GET", "/listings/_count", key="ann")["count"] == 1 and read_one(cluster, "control", "a") is None
    words = [read_one(cluster, "listings", start) for start in "afk"]
    say("Ann's key worked out", words)
    if leaked := [word for word in words if word in codes]:
        return f"a key with a filter read {len(leaked)} of 3 codes exactly, which only hidden documents have: {leaked}"


Guarded(17150, keys=True).attack(attack)
