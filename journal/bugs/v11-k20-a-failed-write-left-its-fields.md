# K20: A write that failed left its new fields in the mapping

**How it showed.** It was suspected by [the author of an earlier fix](v8-m10-a-rehearsal-was-trusted.md#what-is-left). In a simulated cluster, a write that brings a field was sent beside a rival that left at each of 20 moments. With five rivals, the write got a 400 and its field stayed.

**The cause and the fix.** Its rehearsal was trusted, though something that it went by had changed.

| The rival | The fix |
| --- | --- |
| Adds a multi-field that one of its values does not fit, or maps a path that was ignored | From cluster version 11, a batch names the epoch of its rehearsal. It is turned away if a request has since mapped such a field. |
| Lowers the limit on nested objects, or on a document's cost | From then on, that has all writes under way begin again, as other rules do. |
| Fills the document up by a small script | A script upsets any write, unless it runs straight through and stores only what it is given (`script/enlarging.rs`). So do over 256 KB of small updates to one document in a batch. |
| Gives the document its last nested objects by a small patch | In an index with nested objects, any edit upsets a patch that brings a field. |

**What was rejected.** To turn a batch away after any change of its mapping would let a stream of unrelated changes starve a large bulk. To have every script upset every write would make a counter defeat each upsert with a new field.

**The tests.** Those of `jobs/tests/new_fields.rs` that call `assert_a_loser_maps_nothing`. The lower limit on a cost, and the many small updates, have none of their own.

**What it cost.** A field in a batch's proposal. A write that brings a field is tried again more often beside such rivals, which then wait for it.
