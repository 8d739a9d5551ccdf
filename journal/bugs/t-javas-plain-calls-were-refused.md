# T: Plain calls of Java's high-level client got a 400

**How it showed.** Found by a tester of the clients. Any `mget`, `create`, `docAsUpsert`, conditional update, point in time, histogram or `regexp` of that client was refused, and so four calls of Spring Data
(`testing/reproducers/clients/javas_plain_calls_are_refused.py`). Behind those, it could not read the list of points in time.

**The cause.** The client spells out its defaults, such as `"version": -3`, repeats a URL in the body, and sends flags as numbers. Our readers refuse what they do not know.

**The fix.** A default is dropped only if it has just that value (`Object::drop_default`). An update's `if_seq_no` is obeyed in its body too, and flags are read from their bits. The list has `creation_time`.

**The tests.** `crates/epochal/tests/api/java.rs`. The tester's 104 calls were also run through the real client, 2.19.2.

**What it cost.** Nothing.

## Attacked

Some twenty forms of `if_seq_no` in an update's body, of the version -4 and of `doc_as_upsert` in a URL were sent, alone and in bulks, and the bits of flags were read. No condition was ignored.
