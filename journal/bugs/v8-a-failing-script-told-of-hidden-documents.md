# A failing script told a limited key of hidden documents

**How it showed.** Found by reading, and repeated, before any release had it. Under a key whose filter was a phrase, a `nested` query or a script, `Integer.parseInt(doc['seller'].value)` failed with another seller's name in its reason.

**The cause.** A pass may run a script before the other clauses are decided. A failure counts only if the script also fails for a match, but the reason was that of the first failure.

**The fix.** A key with a filter is told that a script has failed, and not why. To find the reason of a visible match would take one more search, and one more path to get right.

**The test.** `a_failing_script_tells_a_key_with_a_filter_nothing_of_other_documents`, which failed first.
