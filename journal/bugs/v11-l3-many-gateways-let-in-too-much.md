# Many gateways together let in too much

An independent test of overload found this. On 399 nodes and five cores, a load that got 36 bulks a second through 6 gateways got none through all 132.

## The cause

Each gateway kept 8 reads and 8 writes in hand, however slow they were. That kept nearly every process runnable, and a member got 0.025 cores, which is less than it uses when idle. No epoch got through.
A gateway also needed ten periods to recognise an overload, and a period lasts until something finishes.

## The fix

The fixed floor has given way to a share of a number for the whole cluster (`gateway/admission/share.rs`). In an overload it falls while the watermark is late, to 64 reads and 192 writes in all, and rises when epochs are prompt.
A limit of less than one request is kept on average. With a late watermark, three periods are proof of an overload.

A lower fixed floor was not chosen, since a few slow searches at one of many gateways are no overload. For the same reason a share falls only at a gateway that is already refusing.
The trial of whether refusing helps (`patience.rs`) stays. It sets how many seconds' worth may be in hand, and the watermark cannot tell a gateway that is slow from one that is too busy.

## The tests

`goodput::many_gateways_together_let_in_no_more_than_leaves_room_for_epochs`, and `overload_through_many_gateways_stops_all_writes.py`.

## What it costs

In that overload, 300 to 700 searches a second are answered, in 80 to 200 ms. Before, it was 1,000 to 1,500, in over 2 s, and no edit. The cluster takes ten to fifteen seconds to settle, and acknowledges hardly any edit meanwhile.
A load of 2,500 bulks a second and hardly any searches settled likewise, at over 300 a second. These are single runs on a busy machine.
