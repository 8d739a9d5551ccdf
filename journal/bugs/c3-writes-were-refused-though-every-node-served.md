# C3: writes were refused for want of room, though every node had room and served

**How it showed.** Seed 360 of `every_promise_holds_under_random_faults`: the disks had filled, the machines lost power, and they came back with room.
A second after the data nodes had registered, they said that they served, and a write got `DisksFull` on their account.

**The cause.** The roster remembers that a node was short until the node says otherwise, and until then the node is to show as catching up. It first looks at its disk
as soon as it has registered. If its roster had not come by then, that look did neither, and on a roomy disk the next came 2 s later. With a roster, but with replicas still opening,
it showed as catching up and still kept writes waiting for those 2 s. Both are older than the last reserve.

**The fix.** From its registration on, a node that is on record as short shows as catching up, unless it has found that it really is short. It looks every 50 ms until it has a roster that is as new as its registration,
and for as long as it is short or on record as short.

**The test.** `nodes_that_start_again_with_room_say_so_at_once_and_before_they_serve`. Without the fix it gets the seed's refusal, and with no delay in the network writes resume only after 2.1 s.

**What it cost.** More looks at the disk while such a node catches up. No format or message has changed.

## Attacked

Read again, not run: nothing was found. A node that was removed goes on looking at its disk every 50 ms.
