# A restore stood still beside small writes

This is open. An independent check of promises found it. On nodes with `--memory 768M`, three clients sent about 1,500 edits a second, and a restore of 3,600 documents wrote nothing until they stopped.

A partition's throttle lets small slices run 3 s ahead of its rate, and turns large ones away at 1.5 s. Small ones count against both, so while they used the whole rate no large one ever came in. That went for clients' bulks too.

## A fix that was undone

Large slices were given a quarter of the rate, for which the small ones waited. A restore then took 7 to 12 s beside six writers, where it had written nothing in 55 s.
But an independent test of that fix sent small writes at 85% of the rate beside one client's bulks of 4 MB. Of those, 16 to 20% got a 429, against 1 to 4% before. One client would so have refused others' writes, which is worse than a restore that waits.

To give that quarter on top of the rate would cost the small writes nothing, but it could take a tenth more of `--memory` than there is.
The cure to try next is that of [the switch](v8-k50-a-switch-read-what-it-had-followed.md), which goes on in small slices once it has stalled.

## The test

`restore_stalls_beside_writers.py` is expected to fail. It at first had three writers, and called it a standstill if a restore took over 10 s, which failed a restore that was only slow.
It now has six writers, and asks for progress in every 10 s. A second reader agreed that the first was wrong.
