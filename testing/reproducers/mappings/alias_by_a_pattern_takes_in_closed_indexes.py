#!/usr/bin/env python3
"""An alias that is added by a pattern also gets the closed indexes, so that every search of it is a 400 (M8 by another route).

With `shop-2025` closed, `POST /_aliases` with `add` for `shop-*` gives the alias to that too, and every search of the alias then gets `index_closed_exception`. OpenSearch 3.9 expands the pattern to open indexes only.
Two smaller ones, which both of those also answer with a 200: `_field_caps` of an alias that has a closed index is a 400, and `shop-*,-shop-2025*` with `allow_no_indices=false` is a 404.

Promised (105, 214). The changelog's step, "open it again before you use it", does not fit: the program does not use the closed index.

Cause: the coordinator fits an `AliasChange::Add` to all indexes (`Catalog::change_aliases`). The others are `select_open` and `select_among` in crates/api/src/manage/selection.rs.

Control: an alias that is added by the open index's name.
"""
from rig import *


def body(cluster):
    for index in ("shop-2025", "shop-2026"):
        cluster.must("PUT", f"/{index}", {"aliases": {"years": {}}})
        cluster.must("PUT", f"/{index}/_doc/1", {"n": 1})
    cluster.must("POST", "/shop-2025/_close")
    for index, alias in [("shop-2026", "control"), ("shop-*", "front")]:
        cluster.must("POST", "/_aliases", {"actions": [{"add": {"index": index, "alias": alias}}]})
    cluster.must("GET", "/control/_search")
    paths = ["/front/_search", "/years/_field_caps?fields=n", "/shop-*,-shop-2025*/_count?allow_no_indices=false"]
    return "; ".join(f"{path} gets {status}" for path in paths if (status := cluster.ask("GET", path)[0]) != 200) or None


Cluster(13600, "--memory", "1G").attack(body)
