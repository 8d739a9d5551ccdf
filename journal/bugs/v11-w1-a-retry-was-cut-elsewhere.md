# W1: The retry of a large bulk was cut elsewhere

**How it showed.** An independent test of writes replaced a stored script between a keyed bulk's 504 and its retry. Items that the answer called created were missing, and others were applied twice. Or every retry got a 504.

**The cause.** The cut counted each write's bytes, and those include the source of a stored script as it is at that attempt. Keys went by an instalment's number, and kept results were paired with items by their count.

**The fix.** From cluster version 11, `cut` is given only ids and the lengths of the body's lines. Each later key is bound to the positions of its items, so any other cut would be refused.
Whatever else a gateway decides is sent as refusals, and so is kept with the results. If a long script makes an instalment too large, its later items are refused for want of room, and become its [rest](v11-w3-a-costly-bulk-was-left-to-its-client.md).
The first key has a third hash of the body, so a retry that spans the upgrade learns which cut its first copy had.

**The same mistake elsewhere.** Whether an outgrown document gets a last try went by the gateway's `--memory`. A larger gateway could apply what a smaller one had refused, and the later keys, which are made of that epoch, would then differ.
The smaller one now keeps its refusal under the last try's key (`forgo_last_try`). That was found by reading, and has no test of its own.

**The tests.** `testing/spec/src/instalments.rs` is the model, and `testing/sim/tests/rebinding.rs` tries each step with each rebinding. `api::instalments` has retries across an upgrade. The scripts are `retry_after_a_stored_script_changed_*.py`.

**What it cost.** A new cut and new keys, beside the old ones for as long as version 10 is served.

**What is left.** A bulk that began at version 10 has the old cut, and its old script is soon forgotten. If it names a stored script and any has changed since, this build applies no more of it, and says so with an unknown outcome.
A keyed bulk that takes over ten minutes outlives its first key, as the manual says, and a retry after that applies it anew.
