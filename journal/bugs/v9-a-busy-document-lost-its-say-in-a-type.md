# A busy document lost its say in a new field's type

An independent reader of the latest fixes found this, as `busy_document_loses_its_say_in_a_new_field.py`. The first item of a large bulk set `size` to 2.5, and the others to 2. While another client kept editing the first document,
the field became a `long`, and the 2.5 was stored and indexed as 2. A first value of `"XL"` got a 400. No release had this bug.

**The cause.** [After three defeats](v9-sure-writes-refused-too-much.md) a request passes over the contested document, and lets a later item bring the field. The earlier item was still applied, under that type.

**The fix.** Such a request is also rehearsed with no document passed over. If the two rehearsals give any path different definitions, it brings no field, and the items that need one get a 429.
To refuse only the first item would have left a `long` for its next try. To take its type would let a write that may fail choose one.

**The test** is `a_later_item_does_not_choose_another_type_because_the_first_document_never_rests`.

**What it cost.** Such a request is rehearsed two or three times in its last try. If its items disagree, they get in only once the document rests or the bulk is smaller.
