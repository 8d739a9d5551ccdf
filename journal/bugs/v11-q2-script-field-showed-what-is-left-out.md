# Q2: a script field showed a limited key what `_source` leaves out

An independent test of searches found that `doc['cost']` in `script_fields` gave a limited key an excluded field, and whole vectors. Scripts took doc values from the whole document, and not from the key's view.

Script fields now read that view. A script that names an excluded vector gets a 403, since a score could show it too.

The test is `no_field_that_is_left_out_reaches_a_limited_key_and_it_cannot_use_one_that_is_not_indexed`, which looks for a marker in some 900 answers. Those routes were closed with it: the three suggesters, the words in the `plans` of a profile, and a key that ends in a dot.

The first fix of the last matched the excludes with the names of fields instead of keys, and so uncovered a key such as `Tax No.` that was excluded as it is spelt. An independent test of the fix found that, a completion under `hint.*`, and an update's answer. Both spellings now count.

The cost is that a limited key has no suggestions from an excluded field, and compares an excluded vector only by `knn` and `knn_score`.
