# Patterns of `_source` spelt out the keys of a hidden object

**Who found it.** An independent test of clients and limited keys.

**How it showed.** With `deal.bids` left out of `_source`, `_source_includes=deal.bids.bo*` gave `{"deal": {}}` if a hidden key fitted, and `{}` if none did.

**The cause.** The partition applied the request's filter to the whole document, and the gateway then took out what the mapping hides. The parent stayed behind.

**The fix.** The request's filter is applied once more after that, which drops whatever it had kept only for a hidden member. To fetch whole documents would have been simpler, but mappings mostly leave out what is large.

**The test.** `source_patterns_spell_out_the_keys_of_a_hidden_object.py`.

**What it cost.** One more scan of what is shown, where both a mapping and a request filter the source.
