# An old template began to require a routing

**How it showed.** An independent test of upgrades put a template with a required `_routing` at version 8, which does not keep that. After the upgrade, an index that `PUT /index` made of it refused writes without a routing. One that a write made took them.

**The cause.** `PUT /index` reads the template's text anew, by the present rules. A write uses its stored schema.

**The fix.** The text's `_routing` counts only if the stored schema has it. A backup holds only the text, so a template that is restored at version 9 still counts as put again. To tell would take a new format.

**The tests.** `a_template_requires_a_routing_only_if_that_was_kept_when_it_was_put` and `old_template_requires_a_routing_after_the_upgrade.py`.

**What it cost.** Nothing.

**Restored templates, in 0.10.** A saved template now says if its `_routing` is only text, and a backup without rules of analysis is from a release that kept no `_routing`. To strip the text was the first idea, and would have had `epochal restore` take the cluster's own template for another.
A backup that 0.9 has made cannot tell the two kinds apart, and its routing is obeyed, since to drop one that was meant would let misplaced documents in. The test is `restored_old_template_requires_a_routing.py`.
