# Dynamic templates misread dates, objects and arrays

An independent test of clients found three ways in which a template mapped a field otherwise than in OpenSearch. `bb576157` has them too.

| How it showed | The cause | The fix |
| --- | --- | --- |
| A date such as `2024/02/01` was refused, left out or read as another day: `template_forgets_a_detected_date_format.py` | The template was told only the detected type | Its dates get the detected format, unless they name one |
| Under `{"match": "*", "mapping": {"copy_to": "all"}}`, a new object got a 400: `catch_all_template_refuses_objects.py` | The object was given the options of values | It keeps only those of objects |
| `[13.4, 52.5]` became a `float` under a template that makes points of objects: `template_for_objects_misses_a_point_in_an_array.py` | Only the elements of an array met the templates | The array is first offered as an object, and that holds if it gives a `geo_point` or a `completion` |

The test is `a_template_suits_its_definition_to_a_date_an_object_and_an_array`.

**What it cost.** All three wait for cluster version 9, since a partition applies the templates to what a script makes, and its error is part of the epoch.
