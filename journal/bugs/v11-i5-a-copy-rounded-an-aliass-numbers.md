# `import --from` rounded the numbers of an alias's filter

**Who found it.** An independent test of `import --from`.

**How it showed.** An alias that hid a card's number of 20 digits showed it.

**The cause.** The definition was read into a tree of doubles.

**The fix.** Aliases are read and written as a gateway does that.

**The test.** `import_rounds_long_numbers_in_the_filter_of_an_alias.py`.

**What it cost.** `--save-definition` does not indent a definition whose scripts have such numbers.
