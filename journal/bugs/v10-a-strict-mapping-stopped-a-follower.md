# A strict mapping stopped a follower for good

**How it showed.** An independent test changed an index from `dynamic: false` to `strict`, while a document had a field that had been ignored. The follower could neither load nor replay that document, and so could not be promoted.

**The cause.** A follower writes documents under the fields of their time, but kept the index's present rule for unknown fields. Its story changed `dynamic` only from false to true.

**The fix.** While it loads, or replays a round in which definitions have changed, each rule that refuses unknown fields ignores them. Each sync point has the source's own rules.
The other rules stay, so that such a round changes only the strict indexes. A round without a change needs nothing, since the source holds even a patched document as a whole to its rules.
Sixteen other ways of tightening an index later were tried, and held.

**The tests.** `strict_mapping_stops_a_follower.py`, and `a_follower_takes_documents_from_before_their_index_refused_unknown_fields` for each rule at the root and in objects.
