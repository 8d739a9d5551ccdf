# Compressing sources

> **In short.** Each document is compressed alone, so that a page can fetch it without its neighbours. The codebook has [4,096 tokens](#4096-tokens).
>
> **Since then.** FSST, the first choice below, was replaced.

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

## 4,096 tokens

FSST has since been replaced (`0ca59e5`), because [400 million listings did not fit](fewer-bytes.md). We tried these in a program of their own,
on the benchmark's listings with their ids, and on real text: the names and summaries of 425,000 software packages, as JSON.

| Bytes for each | Listings | Real text |
| --- | --: | --: |
| As they are | 489 | 155 |
| FSST | 194 | 80 |
| FSST with 127 symbols, and two bytes for each of 32,768 whole words | 173 | 56 |
| OnPair, 4,096 tokens of 12 bits | 152 | 49 |
| OnPair, 65,536 tokens of 16 bits, trained for a second | 139 | 40 |
| **OnPair's 4,096 tokens, at their entropy** | 131 | 45 |
| The 65,536, likewise | 125 | 35 |

**The choice** is 4,096 tokens, whose table takes 64 KB and not 1 MB, with shorter codes for the common ones. A Huffman code would make each token
wait for a cache miss in a table that a fetch finds cold. So a code is one of 16 classes and a place in it, and its length comes from a register.
A partition now takes 151 bytes for a listing in all, where it took 210.

The library trains, but cannot encode with a table that was stored, so after a restart every merge would have compressed anew. We cut blobs
with a trie of our own, which took 1.2 to 1.6 µs a listing, against the library's 1.6 to 2.2, `daachorse`'s 2.5 to 3.0, and 2.4 without lanes.
**The price** is about 0.4 µs more for each source that is read, and Rust 1.91.

**Wrong guesses.** That whole words would do best: the pieces of the rare ones matter more. And that a new codebook should have to be 4% better:
one that was 3% better was then trained and thrown away at every flush.
