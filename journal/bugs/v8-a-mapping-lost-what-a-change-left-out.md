# A mapping lost what a change left out

**Who found it.** A comparison of `index_options` with OpenSearch. Some fifty other changes of a mapping were then sent to both.

**How it showed.** A field that was sent again without its `index_options`, `norms`, `similarity`, `index_phrases` or `index_prefixes` lost it, and so scored or matched otherwise.
`"_source": {"enabled": true}` took back the `excludes`, and a change from `nested` to `object` was acknowledged and ignored. OpenSearch refuses all of those.

**The cause.** These parameters can be changed here, and one that was absent was read as its default.

**The fix.** A change that does not name such a parameter gets a 400. One that gives it a new value is still taken, since the manual offers that. A restore is not checked.

**The test.** `a_change_of_a_mapping_takes_no_parameter_back_by_leaving_it_out`.

**What it cost.** A client that took a parameter back by leaving it out must now spell out the default.
