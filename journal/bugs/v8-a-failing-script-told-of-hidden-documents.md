# A failing script told a limited key of hidden documents

**How it showed.** Found by reading, and repeated, before any release had it. Under a key whose filter was a phrase, a `nested` query or a script, `Integer.parseInt(doc['seller'].value)` failed with another seller's name in its reason.

**The cause.** A pass may run a script before the other clauses are decided. A failure counts only if the script also fails for a match, but the reason was that of the first failure.

**The fix that was not enough.** The key was first only kept from the reason. But a script that runs out of steps ends the search whether or not its document matches. So one that looped on a guess at a hidden value
got a 400 if the guess was right, and a 200 if not.

**The fix.** A key with a filter is refused every script that a group would run. Those of `script_fields`, and the sorts that a gateway works out, meet only matches, and stay. A filter's own script stays too, and does not say why it fails.
To allow the others, a pass would have to decide the filter before it runs any script.

**The test.** `a_failing_script_tells_a_key_with_a_filter_nothing_of_other_documents`, which failed first.
