# What tenures and moving back broke

An independent test of [tenures](../repair/one-process-for-a-seat.md) and of [moving back](v8-a-replacement-could-not-move-to-the-first-address.md) found these on real processes.

| How it showed | The cause | The fix | The script |
| --- | --- | --- | --- |
| Acknowledged writes were lost, when a peer recovered from a machine that had been replaced. | `--take-back` held for the life of its process, and so outlasted a later replacement. | It ends when the process has registered. | `take_back_outlasts_a_later_replacement.py` |
| After a power cut, two members undid each other's claims once a second. | Their fences crossed, and both paused equally long. | Recovery notices that its claim has fallen, and makes another after a random pause. | `members_that_recover_together_oust_each_other.py` |
| The last survivor dropped out when the member with the vacant seat returned. | Recovery made a claim to one peer alone, before it knew whether the other's seat was vacant. | It looks for the vacancy first. | `returning_member_unseats_the_last_survivor.py` |
| An old machine took the seat of a successor that had paused, while the third member was down. | The same. | The same. | `turned_away_machine_unseats_a_paused_member.py` |

The model had no vacant seats, and its fences arrive at once, so it showed none of them. A recovery beside a vacant seat now fetches the log twice.
The first has a quick test too, `a_process_that_once_took_its_place_back_does_not_pass_for_a_later_successor`, which loses an acknowledged index if the fix is taken out.

Two more outages, [of a vacant seat](v9-one-bad-link-kept-a-seat-vacant.md) and [of a founding](v9-an-old-clusters-member-stopped-a-founding.md), led to a simpler design.
