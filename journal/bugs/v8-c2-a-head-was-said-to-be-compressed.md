# The answer to a HEAD was said to be compressed

**Who found it.** An independent test of clients.

**How it showed.** With `suggestCompression`, JavaScript's `exists` threw "unexpected end of file" for a document of over 1 KB.

**The cause.** The answer was compressed before hyper left out its body, so the client tried to inflate no bytes.

**The fix.** The answer to a HEAD is never compressed.

**The test.** `an_answer_without_a_body_is_not_said_to_be_compressed`.

**What it cost.** Nothing.
