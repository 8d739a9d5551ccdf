# Ranking a long list

> **In short.** A long list is ranked only after a sample of it has shown how many of its postings match, and the scan loads its memory ahead. Wider
> instructions and fewer cache lines gave next to nothing.

**The problem.** At 400 million listings, searches for all of their words and those driven by a tag or a category took 64% of the steps' work. At 100 million
(`search_cost DIR 100000000 6 4000`) a superblock of 4,096 postings took about 5 µs to scan and a candidate 200 ns, and no function had over 9% of the profile.

The machine's speed moved by a third from one minute to the next. So each pair of builds ran at the same time on one core, with a
checksum of the answers, and we counted lines, blocks, rows and candidates for each kind of search.

## What worked

| Change | Why | Gain |
| --- | --- | --- |
| A long list is ranked only after its first sample has been probed | The first scan nominated 160 candidates, of which one in ten matched, so the whole list was scanned again for 5,120. If the count then took all of the list, both scans were for nothing. Now the sample tells how many nominees fill a page. | A sixth fewer postings scanned, and a third to a half fewer nominees |
| The next superblock's planes are loaded while this one is tested; codes are compared with SIMD; masks are walked without branches | A scan waited for memory several times in each superblock | 13% of the CPU, and 18 to 23% for lists of millions |
| Operations on a superblock's masks are never inlined | The compiler had taken each mask apart into 64 numbers on the stack. One function had 3,300 instructions. | 8% for lists of millions |
| A filter on the sorted field bounds the best key | "From $20, cheapest first" read the row of every posting whose code was that of $20 | 83,000 candidates in the worst such search |
| A range counts only its share of the limit | Each of up to eight ranges counted to 1,000 | Not measured apart |
| An unknown driver is declined by the planner's own costs | A long tag was accepted for a scored search, which then took 87 ms | Not measured apart |

## What did not

- **Reading fewer lines.** Keeping planes that are asked for twice, and reading single codes where few postings are left, cut the lines by a
  third and the CPU by 2%. What costs is each round of dependent cache misses, about half a microsecond on this virtual machine, and not the lines in it.
- **Huge pages and AVX2.** The first made no difference that we could see, and the second 4%.
- **A sharper guess at how many candidates the count needs.** It saved 4% of them. Most go to searches with under or about 1,000 matches, which need all.

So the work itself had to shrink, which led to [weighted signatures](weighted-signatures.md).

## Considered, and not built

| | Reckoned gain at 400 million | Why not |
| --- | --- | --- |
| A first tier of each long list, with its best postings in each order | About 14% of these searches | It serves only sorted searches with thousands of matches. Scored ones are the larger share, and their best postings depend on the other words. |
| Elias-Fano blocks, so that one posting is found without decoding 128 | About 11% | Facets and merges decode whole blocks, which we expect to be much slower. |
| Probing a tag's postings before reading their rows | None | A row and a probe cost about the same. |
