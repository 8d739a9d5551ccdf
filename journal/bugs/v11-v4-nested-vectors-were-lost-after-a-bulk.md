# V4: nested vectors were not found after a bulk

An independent test of vectors found that over half of 10,000 listings were missed until they had been refiled. In the first cell a document had the code of only one nested vector, so all got the highest bound, and the newest 4,096 were compared.

From cluster version 11, a partition gives every nested vector a code, in the [lanes](v11-v5-later-pictures-were-never-found.md) of a first cell of their own. Documents that are still in the old one are all compared exactly, however many they are.
So a search is slow while a large backlog from before the upgrade lasts, and a write without a filing now codes all of its vectors.

The tests are `they_do_however_many_a_listing_has` and `those_that_were_filed_before_the_upgrade_come_to_do_so`.
