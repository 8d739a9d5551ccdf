# A paused gateway took back a forced fence

**Who found it.** An independent test of the operator's tools.

**How it showed.** It woke after a forced promotion, and put a planned claim in the place of the forced one. The source was never fenced, and both clusters took writes.

**The cause.** Both claims had one path, and a store cannot make a write depend on the job's cursor. To read first would only narrow the window.

**The fix.** A forced claim is also written to a path that nothing else touches, and sources look at both. The model has the late write.

**The test.** `paused_gateway_takes_back_a_forced_fence.py`.

**What it cost.** A source makes one more `GET` a second.
