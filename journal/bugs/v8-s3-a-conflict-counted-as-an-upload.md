# A 409 from S3 counted as an upload

**How it showed.** An independent test of backups found it. After one `OperationAborted`, a snapshot was a `SUCCESS` that could not be restored.

**The cause.** `object_store` reports any 409 as `AlreadyExists`, and one function made that a value for every call.

**The fix.** Each call names the one error that is an answer to it. The library reads other answers as loosely: any 404 is a missing file, and any 200 a success. So its HTTP client now turns each such answer into a 503, which it tries again.
Those retries ended after seven tries, or about two seconds, and now last for the 20 seconds that are documented.

**The test.** `a_conflict_on_any_upload_is_not_taken_for_success` refuses each upload of a snapshot in turn. `only_a_whole_listing_and_a_missing_key_are_taken_at_their_word` has the answers.

**The cost.** A store that is down takes 20 seconds to fail a request. A 404 counts as a missing file only with the code `NoSuchKey`.
