# Nested objects

> **In short.** A listing's variants share its postings, which find the candidates, and a record in each row keeps their values apart and decides.
> The commonest searches of them never read that record.

A listing has variants, and a shopper who asks for "red, under 50" wants one variant that is both. Searchkit, Hibernate Search and Shopware
all map such things as `nested`, and the first two could not create their indexes here. What they send decided what had to be cheap:

| Who | What it sends |
| --- | --- |
| Searchkit | A `nested` filter of one `term` or of a range's two ends, always with `inner_hits`. A `nested` aggregation with `terms` and `stats` in every search. A sort by a `mode`, without a filter. |
| Hibernate Search | A `nested` around every predicate on such a field. A `reverse_nested` in every bucket. Sorts with a `filter` and `sum`. |
| Shopware | Nearly every association is nested, some inside others. Mostly one `terms` of ids. |

The first two rows are from running them. The third is from knowing its mapping, and was not run. Magento's own module uses no nested fields.

## The options

None but the last was built, so the figures of the others are arithmetic.

1. **A hidden document for each object,** as Lucene has. There the objects lie just before their parent, so the join is a step in a bitmap. Here a
   version's number is handed out by the coordinator before anybody has parsed it, so it cannot be given a run of numbers. The objects' words are in
   different groups, so the join would be one more round of probes. And every count, bound and signature that is of documents would have to tell the two kinds apart.
2. **Mix the objects' values, and check the candidates' sources,** as phrases do. It needs no new format. But it fetches a document for each candidate, and is refused
   beyond 100,000 of them. A facet of colours would have to read every match.
3. **A bit for each object in a posting,** in place of its frequency. An `and` of terms is then an `and` of masks. It says nothing of ranges,
   sorts, sums, lengths or a 33rd variant, so it needs one of the others beside it.
4. **Mix the values, and keep a record of the objects in each row.** Chosen. Every group that has a posting of a listing already has a row with its
   values, so that the driver can filter, sort and count alone. The record goes there too.

## How it works

The mixed postings and columns are those of an ordinary object, so signatures, codes, splits and pruning apply unchanged. A nested query is *flattened* into an
ordinary one that matches at least as much, and that drives. Exclusions are dropped from it, since one variant may have what another must not.

- **If it has one condition, or any of several, the flattened query is exact** and no record is read. That is most of what shops send. A sort by the
  lowest or highest without a filter is likewise the mixed column's.
- **Otherwise the record decides,** as one more test of a row, before any probe. It has each text's words with their positions, so a phrase inside a
  `nested` reads no source and has no limit on its candidates.
- **BM25 counts objects, not listings.** A term's own count must stay one of listings, since totals are taken from it. So each term of a nested field has a
  second count, without postings. Weights are fetched before the pass, which costs a round that a search of ordinary words overlaps with its probes.
- **Aggregations** are [further searches](narrowing-searches.md), as before. A bucket is a way down to some objects, with a filter at each level. A
  `reverse_nested` turns the part of the way that it leaves into a `nested` filter.
- **Inner hits** are made by the gateway, which builds each hit's record again from its source and runs the same evaluator.

The record is the row's blob, which groups had not used. A column of keywords would have needed no change to the store, but nearly every record is
unique, so it would have been a dictionary to sort in every merge for nothing. Records are made by a second walk over the source, which only an index with nested objects takes.

## What it costs

500,000 listings with four variants each, in one process of a debug build on a busy machine, so only the ratios mean much. Each search has a word that
176,864 listings have. The figure is the median of 31 searches' `work_in_micros`, in milliseconds. An ordinary object gives wrong answers to the
second and the fourth, and is only the floor.

| Search | Ordinary object | Nested |
| --- | --: | --: |
| One colour | 1.0 | 1.0 |
| A colour and a range of prices | 2.6 | 25 |
| By the lowest price | 0.6 | 0.6 |
| By the lowest price of one colour | 0.5 | 12 |
| A facet of colours | 12 | 162 |

The filtered sort first took 103 ms, as it read every match's record. The mixed column's lowest price is a bound of the filtered one, so now it reads only
those that could enter the page.

**Facets are the weak point.** They read each match's record once for each aggregation and once more to count the objects, about a microsecond a match in all. So a
nested facet over millions of matches takes seconds of CPU. The cure would be a column of keywords that repeats a value for each object, to be counted by codes as
other facets are. Nothing here has been run on more than these 500,000 listings.

## What comparing with OpenSearch found

The first 600 random searches differed once, for a known fault of OpenSearch's. Later, sorted pages differed now and then, and the first guess was a wrong bound of ours. But OpenSearch
gave our page when it was asked for all the hits: sorted by a nested number, it skips documents that it should not. The comparison now puts an unmapped key first.
