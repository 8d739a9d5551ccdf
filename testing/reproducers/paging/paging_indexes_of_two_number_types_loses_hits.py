#!/usr/bin/env python3
"""Paging by `search_after` through two indexes skips hits in silence, if the sort field is an `integer` in one and a `long` in the other.

That is what a mapped index and a dynamically mapped one have. Each holds 20 listings, of which half have no price. The sort
is by price and then by a unique keyword, as the manual advises, and nothing is written meanwhile. Every page is a 200. But
some listings without a price are on no page, and with some page sizes others come twice.

Promise 40 (docs/api.md, Searches): a list of indexes is searched with sorts, and a sort that ends with a unique field lets
`search_after` visit every hit once.

Cause: `Order::compare` in crates/dsl/src/sort.rs merges the indexes' pages as if all missing values were equal. But
`write_values` shows each index's own stand-in, 2147483647 or 9223372036854775807, and `Order::after` reads that by each
index's own type. The greater is past every hit of the `integer` index, and the lesser is a real price before every missing one
in the `long` index.

The control has the same listings in two indexes of one type. A refusal of the first page would be right too.
OpenSearch 3.9 pages these two indexes wrongly as well, so it is no guide here.
"""
from rig import *
from page_through import *

SORT = [{"price": "asc"}, {"sku": "asc"}]


def listings(first):
    return [{"sku": f"sku{n:02}", **({"price": 100 + n} if n < 20 else {})} for n in range(first, 40, 2)]


def attack(c):
    for name, kind, first in ("old", "integer", 0), ("new", "long", 1), ("alike", "integer", 1):
        create(c, name, {"sku": "keyword", "price": kind}, listings(first))
    everything = [f"sku{n:02}" for n in range(40)]
    wrong = []
    for size in (3, 4, 5, 6, 7, 10):
        assert page_through(c, "old,alike", SORT, size) == (everything, None)
        ids, refusal = page_through(c, "old,new", SORT, size)
        lost, repeats = sorted(set(everything) - set(ids)), len(ids) - len(set(ids))
        say(f"pages of {size}: {len(ids)} hits, {len(lost)} listings on no page, {repeats} repeats, refusal {refusal}")
        if ids and (lost or repeats or refusal):
            wrong.append(f"pages of {size} lost {len(lost)} and repeated {repeats}")
    return wrong and "of 40 listings, " + "; ".join(wrong)


Cluster(20500).attack(attack)
