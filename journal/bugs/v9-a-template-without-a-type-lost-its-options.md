# A dynamic template without a type lost its options

An independent test of clients found this with Telegraf's template, as `template_without_a_type_loses_its_options.py`. The texts that such a template mapped lacked its `norms`, `index_options`, `index_phrases` and `index_prefixes`.
So hits came in another order than in OpenSearch, and a phrase's prefix missed some.

**The cause.** Idle options are removed as a mapping arrives, and those four were kept only if the `type` was spelt `text`. A template's type may be known only once it meets a value.

**The fix.** From cluster version 9 the template keeps them, and they are left out of whatever else than a text it maps. OpenSearch refuses a number for most of them, but `bb576157` took it, so that still works.
Before version 9 they get a warning, since an older build would refuse every number under such a template.

**The test** is `a_template_without_a_type_gives_the_options_of_texts_to_its_texts_alone`.

**What it cost.** Nothing. A template that was stored earlier has to be put again.

**Attacked.** The first form left the options out at every cluster version, in the belief that no older template had them. But `bb576157` keeps a value that it does not know, such as `"norms": {"enabled": false}`.
An independent test so had replicas of the two builds give a script different errors, which stopped all writes while the third was down: `mixed_replicas_disagree_on_a_template.py`.
The rule now waits for version 9, and the test is `before_version_9_a_template_gives_just_what_it_spells_out`.
