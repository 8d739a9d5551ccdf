# A missing alias hid those that exist

An independent test of clients found this, as `missing_alias_hides_those_that_exist.py`. `GET /_alias/live,next` did not list `live` if there was no `next`, so a script that ignores the 404 took no index for live.

**The cause.** [The fix that brought the 404](t-a-missing-alias-was-said-to-exist.md) replaced the listing with the error. OpenSearch gives both.

**The fix.** So does Epochal. It cost nothing, and its test is beside that of the 404, in `epochal/tests/api/aliases.rs`.
