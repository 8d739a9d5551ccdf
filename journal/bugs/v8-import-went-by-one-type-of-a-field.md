# `import` went by one type of a field

An independent test of clients imported tables into indexes with richer mappings. Each import succeeded, and a search was then wrong.

| The mapping | What happened |
| --- | --- |
| A `flat_object` | `+1.50`, `10.11.2024` and `TRUE` were respelled, so filters on them found nothing. |
| A multi-field or a `copy_to` of whole numbers | 9.5 was indexed there as 9. |
| An integer with a keyword inside it | `01067` lost its zero. |
| A `rank_feature` | The German 1.234 was not read as a number, and the server took it for a fraction. |

## The cause

The importer looked only at a field's own `type`. It took the members of a `flat_object` for names that nothing searches.

## The fix

Members of a `flat_object` are keywords, and those of `rank_features` are numbers. Every type that indexes a column has a say: any of whole numbers forbids fractions, and any keyword keeps a whole number's
leading zeros. A first fix kept every spelling, also for a `copy_to` into a text. An attack on it showed that pandas' `5.0` then became a string, to which a script added 1 and got "5.01".
A second attack found that it overlooked `coerce` in the settings and in the targets of a `copy_to`, so those rows were refused.

The tests are `the_cells_inside_a_flat_object_stay_as_they_are_spelled` and `every_field_that_indexes_a_column_has_a_say_in_how_it_is_read`. The cost is that such a file may now need `--cut-fractions`.
