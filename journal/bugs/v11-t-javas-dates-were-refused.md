# Dates that Java prints were refused, or came back unreadable

**Who found it.** An independent test of clients and connectors.

**How it showed.** Hibernate Search's dates got a 400 if the offset had seconds or the year a sign. The year 10000 was printed without its plus, on which Java throws.

**The cause.** A year was four digits, and an offset was whole minutes.

**The fix.** A date that no format takes is tried once more with those forms, so every date that was taken keeps its meaning. Documents get that only in a field that is made from cluster version 11, so each old one is read again as it was. Patterns print the sign, and `ZZZZZ` the seconds. Queries and printing do not wait for the version.

**The test.** `javas_dates_are_refused_or_unreadable.py`, and `only_a_new_field_takes_years_with_signs_and_offsets_with_seconds`, whose values are OpenSearch 3.9's.

**What it cost.** An older field needs a reindex. A few formats take a plus that OpenSearch refuses. `yyyy` prints a year before 1 with a minus, where OpenSearch prints its year BC without an era.

**What is left.** Such a date still gets a 400 as the first value of a field that a dynamic template maps: `rare_date_cannot_be_a_dynamic_fields_first_value.py`.
