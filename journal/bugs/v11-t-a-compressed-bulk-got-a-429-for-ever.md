# A compressed bulk got a 429 for ever

**Who found it.** An independent test of clients and connectors.

**How it showed.** With API keys and `--memory 1G`, a gzipped bulk of 15 MB got a 429 at every try, and one of 20 MB got that in place of its 413.

**The cause.** The compressed and the inflated bytes were both held, and a key's share is only one and a half times the largest body.

**The fix.** Compressed bytes are inflated and let go whenever they come to an eighth of the largest body. The budget for one restored document has room for such a part too.

**The test.** `compressed_bulk_gets_a_429_for_ever.py`.

**What it cost.** A large compressed upload pauses while each part is inflated.
