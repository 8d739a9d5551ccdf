# M7: Two creates of a script both succeeded

**Who found it.** An independent test of stored scripts.

**How it showed.** Two `PUT /_scripts/x?create=true` both got a 200, and the keyed retry of one could get a 400:
`testing/reproducers/scripts/two_creates_of_a_script_both_succeed.py`.

**The cause.** The gateway checked the condition, before it looked at the key, and then proposed a plain store.

**The fix.** The condition travels with the proposal, as a template's does. Before version 9 the gateway still checks it, but its refusal goes through the key.

**The test.** `only_one_of_several_creates_of_a_script_succeeds_and_so_does_its_retry`.

**What it cost.** A field of the proposal. The race remains until the upgrade to version 9 is finished.
