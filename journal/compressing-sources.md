# Compressing sources

**The problem.** Sources are most of a partition's bytes. A page fetches 24 that are far apart, 600,000 a second at the
peak, so compressing them in blocks would mean decompressing many for each one wanted. Each must stand alone.

**Options**, on 100,000 of the benchmark's listings (479 bytes each), on one thread of a busy machine. Tables and
dictionaries were trained on other listings.

| | Bytes | Compress | Decompress | Training |
| --- | --- | --- | --- | --- |
| LZ4 | 422 | 1.3 µs | 0.3 µs | none |
| Zstandard level 1, 16 KiB dictionary | 203 | 2.7 µs | 1.0 µs | 1.6 s, on 20,000 |
| Zstandard level 1, 110 KiB dictionary | 211 | 2.8 µs | 1.0 µs | 0.9 s, on 20,000 |
| **FSST** | 185 | 3.2 µs | 0.5 µs | 6 ms, on 128 |

**The choice.** FSST, with a table trained for each segment on evenly spaced rows, so that the result is deterministic.
A segment whose sample is tiny, or does not shrink, stores its blobs as they are. A fetch by seq from 2.5 million
listings takes 1.1 to 1.4 µs, cache misses included.

**What it costs.** FSST has no back-references, so it cannot use the repetition within a long document. The
benchmark's words are made of 90 syllables, which suits a table of 255 symbols very well; real prose was not measured,
and Zstandard may win there. A merge decompresses and compresses again, as its sources' tables differ.
