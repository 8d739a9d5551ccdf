# V15: a script of vectors froze its gateway

**Who found it.** An independent test of vectors.

**How it showed.** Sixteen searches with a `timeout` of 1 s took 20 s, and writes through another gateway failed.

**The cause.** The gateway had two readers of doc values. That of scores ran on a worker, and both walked all of a document's values for each `doc[name]`, for which the script paid nothing.

**The fix.** There is one reader, `gateway/read/scripts.rs`. It finds a field's values by bisection, and reads each vector once. A run that is not brief waits for a turn off the workers, and each looks at the deadline. A batch of documents that does not fit gets smaller.

**The test.** `vector_script_freezes_the_gateways_workers.py`, and the story `limit-vectors` of `amplify`.

**What it cost.** A run that is not brief is begun twice, as those of script fields always were.
