# B3: A sound write got another client's error

**How it showed.** Writes to `shop` got a 400 about an alias of `logs-2`, and one item's index failed a whole `_bulk`:
`testing/reproducers/writes/write_gets_another_clients_error.py`.

**The cause.** When a batch was turned away, all of its requests were aimed again, and the first error was sent to every one. And the
coordinator's refusal to create an index was taken for a failure of the request.

**The fix.** A request that cannot be aimed leaves the batch with its own error. An index that cannot be created fails the items that need it.

**The test.** `an_index_that_cannot_be_created_fails_only_the_writes_to_it` fails on `de33e19`, at its `_bulk`. The reproducer holds.

**What it cost.** Nothing.

## Attacked

On three processes, sound writes shared a gateway with others through an alias that kept losing its write index, to an index that kept being deleted or outgrew its limit of fields, under a template
that cannot be used, and with one key for different bodies. None got another's error. Bulks that also wrote to the index that kept changing got some 504s. Writes that did not all succeeded, the slowest in 1 s,
beside three clients that changed an index's rules without a pause.
