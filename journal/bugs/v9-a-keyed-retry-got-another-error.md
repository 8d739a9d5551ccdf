# A keyed retry got another error from a gateway of the other build

**How it showed.** The check of promises, during an upgrade from `bb576157`, found 646 retries whose answer differed from the first by an `index_uuid`.

**The cause.** [The fix of C1](v8-c1-java-could-not-print-an-error.md) added that member at once, and each gateway words a kept result by itself.

**The fix.** The result of a keyed write has the member only if its epoch is of cluster version 9. To go by the present version would change the answer as the upgrade is finished. The retry of a change to the catalog
does not learn the first copy's epoch, so its error has the member only for Java's client, from version 9.

**The test.** `a_keyed_write_from_before_the_upgrade_fails_in_the_words_of_the_last_release`.

**What it cost.** At first, Java's high-level client could not print the error of a request with a key until the upgrade was finished. That client now always gets the member
(`the_error_of_a_keyed_request_has_a_uuid_before_an_upgrade_is_finished`). So for it alone, a retry through a gateway of the other build differs by that member.
