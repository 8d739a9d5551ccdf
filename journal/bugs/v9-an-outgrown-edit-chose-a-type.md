# A refused edit of an outgrown document chose a field's type

The author of [the rule that a write must be sure](v8-m10-a-rehearsal-was-trusted.md) left this, as `outgrown_edit_chooses_the_type.py`. A patch with `"weight": 2` got a 400 for its cost, and the field was a `long` all the same.
An independent test of that rule also saw a lone script get a 409 as it added a field to a document of 4.8 MB. On nodes of 1G that happened every time.

## The cause

Both writes were rehearsed only in part. A gateway priced no outgrown document, so the second try mapped its fields unchecked. Nor did it run a script for which the request's account lacked 160 MB, so every try failed for the same unmapped field.

## The fix

A second or last try is rehearsed in full, under the very grant that its partition will get. A script that could not be run goes on to that try once its partition has found that it adds a field.

| Other option | Why not |
| --- | --- |
| Charge that work to the request's account | At 2G a request may have 448 MB, and an edit may cost 1,200 million. Sound edits would be refused. |
| Have the partition price the write first, without its fields | Every other write would wait twice, and the new fields' own price would be left out. |
| Give every script that cannot be run a second try | A flood of endless loops would take the one turn that all costly writes share. |

## The tests

`jobs/tests/new_fields.rs` has `an_edit_of_an_outgrown_document_maps_its_field_just_if_it_is_stored` and `a_lone_script_adds_a_field_to_a_large_document_on_the_smallest_nodes`.

## What it cost

Such an edit is analysed once more in each try, at its gateway, where it holds up no epoch. That memory is in no account. It is bounded by the gateway's two lines for such tries, and by a grant that goes by its `--memory`.
In a bulk, a script that its gateway cannot run still gets the 409, and has to be sent alone.
