# T: The batches of a request by a query outgrew a bulk

**How it showed.** Found by a tester of the core. With `--memory 16G`, a `_reindex` of 1,000 documents of 816 KB made two batches of 400 MB, and a bystander's writes timed out:
`testing/reproducers/overload/by_query_makes_huge_batches.py`. With about 48G and one partition, a batch could have passed the 3 GiB that a log's record may have.

**The cause.** A batch was bounded only by `scroll_size` and by the request's account, which grows with the memory.

**The fix.** A page whose writes are larger than a bulk's body may be, which is at most 100 MB, is halved and read again, like one that the account has no room for. To cut the page into batches by bytes would save that reading,
but a keyed copy at a gateway with more memory could then no longer find the batches that the first had made.

**The test.** `no_batch_is_larger_than_a_bulk_may_be`, for `_reindex` and `_update_by_query`.

**What it cost.** Large documents take more batches. Pages grow again by an eighth each, so about one in six is read in vain.

## Attacked

Copies and updates of documents of mixed sizes, with and without a key and `max_docs`, gave the right counts. Keyed copies at another gateway got the same answers, and no point in time was left.
