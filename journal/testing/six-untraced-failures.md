# Six failures that nobody had traced

The last check of version 10 ran on crowded cores, and left these. Five were bugs of the server, and one of a script. Each new test was seen to fail on the old code.

| What failed | How it was made to fail again | The cause | The cure |
| --- | --- | --- | --- |
| `impatient_client_leaves_its_point_in_time.py` | Twelve busy loops on its one core: two runs of three | A request that was dropped while its pin was being *opened* closed nothing. The pin lapsed after 30 s. Only on slow cores does the opening outlast the client's 300 ms. | The opening is a task of its own, which undoes it for a timeout and a hang-up alike. |
| `second_damaged_copy_makes_salvage_lose_documents.py` | It was not. It held beside twelve busy loops. | By reading: it wrote 22 MB of hex to fill a log file of 16 MB. A congested disk has the log compress its records, and hex halves. | It writes 36 MB. |
| A point in time expired early | A story that tries eleven moments for the cut | Two members hold a renewal. One lost its disk, and then confirmed the expiry with the third while the other was cut off. | A member that starts takes over its peers' renewals, before it confirms any expiry. |
| `the_backup_goes_on_while_idle_indexes_are_deleted` | Offsets 315 and 711, of about 620 that were tried | Each call to the store took a second, and a segment made some ten in a row. Two segments just fitted in the story's 20 s, unless a call was slow. | A segment's three uploads go side by side, which saves up to four calls. |
| Seed 2001010177 | The seed | The leader's round trips took 216 ms, and a link counts as slow from 200 to 225, by the phase of the ticks. One follower stopped listening, and the other did not. Commits then needed the leader's own disk, which took 1.4 s. | From version 10, a follower stops listening only if the other one finds the leader slow too. |
| Seed 6000005020 | The seed | A sound member lost its tenure to a fork, and paused for a second before it claimed another. | That pause counts from the start of the incarnation, so it slows only rivals that keep ousting each other. |

Neither seed replays on the cured code, so each has a directed story in its place.

## Wrong guesses, and options that lost

- The script's wait was first put down to a flush that starved at a low priority. Flushes have no low priority.
- A follower could take a slow leader's entries and still let its election timer run. But each heartbeat then ends its candidacy, and both followers are free to vote for only a few ticks of each round.
- A member could ask for its peers' renewals once it has recovered. But the peer may be cut off just then, until its seat is vacant. Asking during recovery leaves only a peer that answers all of recovery's rounds and never this.
- The first story of the renewal passed on the old code, because the gateway's own request arrived after the cut had healed.

## The tests that had been weakened

[The second reading](second-reading-of-version-10.md) listed them.

| Test | Now |
| --- | --- |
| A panic fails one item | `crates/edits/tests/panics.rs` has an observer of events panic, in the interpreter and in the editor. |
| A continuous backup is started anew | A story ends its task twice, beneath the API, and restores from the third. |
| Columns that few rows have | The 60,000 documents are back as a second case. They take 1.6 MB, in eight chunks. |
| Both copies of the tenures | A story damages them on every replica. Each counts the damage, goes by its ballot, and finds the file mended at the next start. |
| The catalogue's excuses | They look at every field that was searched, refuse an added hit with none of the words or their synonyms, and may cover 3% of the searches. Sloppy phrases that repeat a word are no longer excused, and a doubled word may change a score by less than twice. Of 4,750 searches of seed 7701, none differed and 19 were excused. |
