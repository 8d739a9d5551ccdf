#!/usr/bin/env python3
"""A script that moves, renames or reorders the entries of an object is acknowledged, and the entries are gone.

Promised: an acknowledged write is never lost (promise 1), and the listed parts of Painless work, among them `entrySet`,
`remove`, `clear` and `put` (promise 235, docs/scripts.md).

What happens: the script copies `entrySet()` to a list, as Java demands before a map is changed. Once an entry has been
removed from its map, `getKey()` no longer gives its key. Whatever is put under that key is left out of the stored
document, and a name that is made from it ends in "null". The answer is 200 `updated`.

Cause: `Heap::remove_entry` (crates/script/src/heap.rs) overwrites the key with `Value::Void`, and `Value::Entry` is only
a place in the map, so `getKey` (`of_collection` in collections.rs) gives that mark. `Heap::places` then skips it.

The control asks each entry for its key before it removes the entry.
"""
from writes_and_tasks import *

EACH = "def s = ctx._source; for (def e : new ArrayList(s.a.entrySet())) "
CONTROLS = [({"a": {"x": 1, "y": 2}, "b": {}}, EACH + "{ def k = e.getKey(); s.a.remove(k); s.b.put(k, e.getValue()) }",
             {"a": {}, "b": {"x": 1, "y": 2}})]
CASES = [
    ({"a": {"x": 1, "y": 2}, "b": {}}, EACH + "{ s.a.remove(e.getKey()); s.b.put(e.getKey(), e.getValue()) }",
     {"a": {}, "b": {"x": 1, "y": 2}}),
    ({"a": {"x": 1, "y": 2}}, EACH + "{ s.a.remove(e.getKey()); s.a.put('old_' + e.getKey(), e.getValue()) }",
     {"a": {"old_x": 1, "old_y": 2}}),
]

Cluster(12100, "--memory", "1G").attack(lambda cluster: compare(cluster, CONTROLS, CASES))
