# Q19: One deep page failed a whole `_msearch`

An independent test of clients gathered several visitors' searches into one request. One that paged too far failed all.

## The cause

The first failure in reading any search was passed on.

## The fix

A template's failure, and any that OpenSearch finds only on its shards, stays with its own search.

The test is `a_search_that_cannot_be_run_fails_alone_in_its_msearch`.

## The cost

There is none.
