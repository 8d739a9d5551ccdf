# K24: a limited key sorted by a field that was hidden from it

It was a known issue that a limited key can search, sort and aggregate by an excluded field if that is indexed. An independent test of searches found that `"index": false` did not stop it, since doc values serve all three.

A limited key's `Reader` now hands out a mapping in which such a field has no doc values, so no part of a request can be compiled to read it. Searches run by the true mapping, and the filters of keys and aliases are compiled by that.
To check each compiled search instead would have refused a query of all fields, and missed inner hits. An independent test of the fix saw `missing` count every document, so that and `exists` are refused.

An indexed field can still be searched, sorted and aggregated by, as the manual offers, and so can be learnt. The test is that of Q2. The cost is a walk of the mapping for each request of such a key on an index that excludes anything, and a copy of it if a field is masked.
