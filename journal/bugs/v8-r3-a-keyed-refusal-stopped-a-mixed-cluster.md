# R3: One keyed `DELETE /_scripts/x` stopped a cluster that was being upgraded

**Who found it.** An independent test of upgrades.

**How it showed.** Both members of `b2e1ba4` failed at an entry that they could not read, and again after each restart: `testing/reproducers/upgrades/keyed_delete_of_a_script_stops_a_mixed_cluster.py`.

**The cause.** A refusal is logged under its idempotency key. This one had a kind of error that is new in version 8, and each caller had to remember to translate that.

**The fix.** The leader fits every proposal to the version in force, in `version_gate.rs`. It translates kinds of error, and refuses a later kind of proposal or a later field. A new kind of proposal does not compile until it is given a version. At first the client then got the translated 400, so the gateway now answers with its own 404. The test on real builds then showed that a leader of the older build could not read the proposal at all, so its sender translates it too.

**The test.** `a_keyed_refusal_of_a_newer_kind_stops_no_member_of_the_older_build`, `a_refusal_is_logged_with_a_kind_that_the_version_has` and `an_intent_is_refused_before_its_version`.

**What it cost.** During an upgrade, each proposal is encoded once more. That was not measured.
