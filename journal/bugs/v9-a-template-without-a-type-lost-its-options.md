# A dynamic template without a type lost its options

An independent test of clients found this with Telegraf's template, as `template_without_a_type_loses_its_options.py`. The texts that such a template mapped lacked its `norms`, `index_options`, `index_phrases` and `index_prefixes`.
So hits came in another order than in OpenSearch, and a phrase's prefix missed some.

**The cause.** Idle options are removed as a mapping arrives, and those four were kept only if the `type` was spelt `text`. A template's type may be known only once it meets a value.

**The fix.** From cluster version 9 the template keeps them, and they are left out of whatever else than a text it maps. OpenSearch refuses a number for most of them, but `bb576157` took it, so that still works.
Before version 9 they get a warning, since an older build would refuse every number under such a template.

**The test** is `a_template_without_a_type_gives_the_options_of_texts_to_its_texts_alone`.

**What it cost.** Nothing. A template that was stored earlier has to be put again.
