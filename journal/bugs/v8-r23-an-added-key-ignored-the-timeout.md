# R23: an added API key ignored the `timeout`

An independent test of epochs sent a search with `timeout=300ms` to a gateway that had lost its majority. With an added key, the 503 took 3 seconds.

## The cause

The key was looked up at the coordinator before the URL's `timeout` had been read.

## The fix

The timeout is read first. A fault in the URL is still told only to a client with a key.

The test is `an_added_key_is_answered_within_its_timeout_without_a_majority`. A stranger's URL, of at most 64 KB, is now parsed.
