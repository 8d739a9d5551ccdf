# Java's high-level client could not print an error

**Who found it.** An independent test of clients.

**How it showed.** Printing any error that named an index threw a `NullPointerException`, so one conflict ended the handling of a bulk's failures.

**The cause.** The client reads `index_uuid` wherever there is an `index`, and we sent only the latter.

**The fix.** Such an error has `"index_uuid": "_na_"`, which is how OpenSearch says that it does not know one.

**The test.** `an_error_that_names_an_index_has_a_uuid_too`.

**What it cost.** Such errors are 20 bytes longer. OpenSearch gives the real uuid of an index that exists, and we do not.
