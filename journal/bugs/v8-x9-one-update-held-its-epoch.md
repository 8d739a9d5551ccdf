# One small update held its epoch for seconds

**Who found it.** An independent test of one client's harm to others, on the released program.

**How it showed.** 380,000 calls of `Double.parseDouble` stopped all writes for seven seconds.

**The cause.** A number that lies almost halfway between two doubles takes 18 microseconds to parse, and cost 230 units.

**The fix.** Such a number costs 100,000, in a string or in a source. It is told by whether its first 19 digits decide the rounding, since pricing every long number so would fail sound documents. Printing fractions and reducing angles cost more too, by estimates.

**The test.** `a_number_that_is_hard_to_round_costs_its_time`.

**What it cost.** It holds only from cluster version 9.
