# A follower's snapshot had the templates of a later epoch

**Who found it.** An independent test of followers.

**How it showed.** One that was taken within a round had the script of one generation, and the template of the next.

**The cause.** A round adopted the templates before its documents, and the catalog keeps no history of them.

**The fix.** Templates and scripts are adopted only with the sync point. A snapshot that meets the next one just after its pin takes another pin.

**The tests.** `followers_snapshot_has_templates_of_a_later_epoch.py`.

**What it costs.** Nothing.
