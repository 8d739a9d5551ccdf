# K31: scripts showed a limited key what a mapping leaves out of `_source`

An independent test of clients sorted by `params._source.toString()`, and had an update throw its source: `testing/reproducers/security/limited_key_reads_excluded_fields_by_a_script.py`.

## The cause

[The first fix](v8-k31-a-limited-key-saw-what-the-source-leaves-out.md) covered only `script_fields`. A sort fetched its own documents, and an update's script runs in the partition, which knows no keys.

## The fix

Every script that a gateway runs gets the source as its client may see it, and the doc values of the whole. So `doc['cost']` works as in OpenSearch, also in `script_fields`, where the first fix had hidden it.

An update's script could also copy a hidden value into a field that is shown, so to blank its errors would not do. To run it on the filtered source would need the hidden parts merged back into whatever it made.
To refuse all scripts would break a seller's `ctx._source.stock -= 1`. So the gateway reads the script's tokens, and takes it only if each use of `ctx` names a member, and the filter keeps all of each field that is named.

The tests are `a_limited_key_is_shown_nothing_that_a_mapping_leaves_out_of_the_source` and `a_script_is_within_its_reach_only_if_it_names_each_member_that_it_uses`.

## What it cost

In an index with such a filter, a limited key's script gets a 403 if it computes a field's name. If an exclude begins with `*`, it can use no field at all.
