# Scripts that each added a field to one document took turns, and most were refused

An independent test of [the rule that a write must be sure](v9-sure-writes-refused-too-much.md) found this, as `scripts_with_new_fields_time_out.py`. With 100 clients, 238 of 300 updates got a 429, where 5 had failed on `bb576157`.
Some 200 clients that added fields to one index in any way fared likewise.

## The cause

Any write to its document defeats a script that brings a field. So such scripts got in one at a time, each with a defeat and a second try, and the leader paused after both for the change of the mapping. That made some 30 a second.

## The fix

A gateway has one such request under way for each document, and four that bring fields in other ways for each index. Those that come meanwhile are rehearsed together, in their order, and go as one batch (`gateway/write/teams.rs`).
The coordinator turns that away if any member is withdrawn or is a retry, since the others were rehearsed on what it would make. A member that would be refused goes alone, as all did before.

| Other option | Why not |
| --- | --- |
| Shorter pauses, or a fair queue | A turn still takes two epochs, so on real disks a hundred would outlast the default `timeout`. |
| Trust a script that only assigns | It fails if a rival takes its parent object away, and would then have chosen a type. |

## The tests

`jobs/tests/new_fields.rs` has `hundreds_of_clients_at_once_each_bring_another_field`. `no_field_comes_from_a_copy_or_a_failure_among_many_writers_of_one_document` guards the other side.

## What it cost

Such a request may wait at its gateway for the batch before it, for half a second at most. The coordinator has one more rule from version 9, and no new message. Requests under different limited keys still take turns.

## Attacked

An independent test sent a few keyed requests to two gateways each: `second_copy_breaks_up_a_team.py`. A team with one retry broke up altogether, and its members defeated each other as before.
Their keys are now looked up, which takes an epoch, and only the retries leave. The test is `second_copies_of_some_requests_get_no_other_writer_of_their_document_refused`.

## What is left

A mix of scripts, patches and writes that fail is still refused in part: `mixed_writes_with_new_fields_are_refused.py`. In one run of each, 249 of its 630 writes got a 429 on a debug build. Before this fix 353 were refused or timed out, and 56 on `bb576157`.
By reading, those who leave a team take turns of their own. To put them back in a lane was not tried. [It was fixed later.](v11-k71-mixed-writes-with-new-fields-were-refused.md)
