# E42: `_reindex` mapped a field with fractions as a `long`

**How it showed.** The source had a `float` with the prices 10 and 2.5. The copy met the 10 first, mapped a `long`, and then searched and summed 2.5 as 2.

**The cause.** A new field's type comes from its first value. That is OpenSearch's rule too, but here the order of the documents is Epochal's choice, and not the client's.

**The options.** To copy the source's whole mapping would surprise those who reindex to be rid of it. To read all documents first would double the work, and to look at
one batch would only make the fault rarer. None of these was built.

**The fix.** Each write of a copy names the index that it was read from. Where a new field would get a whole type, and has a fractional one there, the gateway maps it as if its first value
had a fraction. Mappings and dynamic templates of the destination still come first. Only the gateway takes part, so no format changed.

**The test** is `a_copy_keeps_the_fractions_of_a_field_whichever_document_comes_first`.

**Its limit.** If the source does not map the field, or several sources disagree about it, the first document still decides, as in OpenSearch.
