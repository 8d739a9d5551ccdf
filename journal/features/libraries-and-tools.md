# What libraries and tools ask for

> **In short.** Real libraries send options that their users never chose. Those that cannot change an answer get a warning, one shard is taken as 240,
> and a scroll keeps its place in its id.

Of eleven real integrations, none worked completely. Most did not fail on a search, but before it: on an option that they
send whether or not their user chose it. The tests in `testing/clients` run real software, with OpenSearch 3.9 as the control.

## Refuse, ignore or warn

Before this, whatever was not done was refused. That is safe, and it stopped every library at its first request. Ignoring options would let
them all start, and would some day give a wrong answer in silence. So there are three kinds. What changes which documents an answer has
is done or refused. What states our own behaviour, such as `"coerce": true`, is accepted. The rest gets a `Warning` header, which
OpenSearch's clients log.

`norms: false` is the one uneasy case. It changes scores, and obeying it needs a change to the bounds that prune a search. It gets a warning
that says so. Refusing it would have stopped mappings that set it only on fields which they never rank by.

## One shard

Spring sends `number_of_shards: 1` for everybody. There it means "small". Here it would put every term on one node of each zone, for good. A
warning alone would not be read until the index was large. So 1 becomes 240. Other small numbers were chosen by somebody, and are obeyed with a warning.

That had a consequence which we did not foresee. Python's `Index.save()` compares the settings with its own, finds 240, and sends
`number_of_shards: 1` as a change. It failed at an application's second start. So a change is accepted if it would have given the number that the index has.

## Scrolls keep no state

OpenSearch keeps a scroll's place on the nodes. We had three places for it. The gateway's memory would tie a client to one gateway, and lose the
scroll with it. The coordinator's log would cost an epoch for each page, and a page whose answer was lost could never be had again. So it is in
the id, with the search and the pin. This was chosen by reasoning, and the others were not built.

It has two prices. The id is as long as the search. And a client that keeps sending the first id gets the second page for ever, where OpenSearch,
whose ids seldom change, forgives it. OpenSearch's manual says to send the latest, and Python's `scan`, elasticdump and Spring all do.

The place is the engine's own sort values, with the version's number as a last key, and not the values that a hit shows: those do not tell a
missing number from the largest one. An id can be forged, so its values are checked against the sort, and its search is parsed like any other.

Each page is a search of its own. By `_doc` that is cheap, as the engine begins where the last page ended. But elasticdump sends no sort, and so
had every document ranked again for each page. As all scores of a `match_all` are 1, such a scroll now goes by the version's number alone, which
gives the same order. These are the median `took` of 20 pages of 1,000, on one process of a development build:

| Documents | By `_doc` | No sort, before | No sort, now |
| --- | --- | --- | --- |
| 50,000 | 1 ms | 8 ms | 1 ms |
| 500,000 | 1 ms | 59 ms | 1 ms |

## Deleting and copying by a query

Each is a scroll, with a batch of writes for each page. One epoch for all of it would have been nicer to explain, but has no bound on its cost. A 429 or a 503
promises that nothing was applied, so once a batch has been, it waits out an overload itself, and gives a 504 for anything else.

## Templates

A write that creates its index must apply a template, and the gateway cannot read settings, which is the work of `http`. So a template is kept
twice: as JSON, to be shown and to be merged with a request, and ready to use. That is why two templates are never merged with each other.

## An epoch too many

Spring Data could not tell a version conflict from any other failure. Our type and words were right. But Java's high-level client takes
any member of an error besides `status` for the error itself, and gives up on the whole body when it meets `_epoch`. No order of the members
helps. To drop the epoch from all errors would take it from clients that rely on it, so it is dropped for that client's `User-Agent` alone.
Spring also wraps `match_all` in Base64, as a `wrapper` query. Neither was on any list that we had made by reading.

## Why elasticdump lost the mapping

It sends each top-level key of a mapping in a request of its own, and looks only at the last answer. So a refusal went unseen, and the data then
made a mapping of its own. Its recipe also creates the index bare, closes it, and only then sends the analyzers. Analyzers can therefore
change while an index has no fields, when nothing can have been analyzed. A mapping that we refuse in part can still go unseen by it.
