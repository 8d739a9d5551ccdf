# A round that overtook another had an old catalog

**How it showed.** By reading the change that lets a speculating gateway's rounds overlap. No run of the simulation had shown it. It was never released.

**The cause.** Rounds are published in the order in which they began, but each takes its copy of the catalog when it ends. Say that round 2 ends first, at epoch 10, and round 1 later, at epoch 12.
So that epochs would not go back, round 2 was published with epoch 12, but still with its own catalog, which covered only epoch 10. Until the next round, reads of epoch 12 knew nothing of an alias that had moved in epoch 11, of a term
that had been split, or of a new volume of changes. That breaks promises 2 and 3. It takes a round that is held up for about as long as an epoch needs to be confirmed, as on a machine that stalls.

**The fix.** A round that takes the epoch of the one before takes its catalog too. The newest catalog would not do, since it may have forgotten how to read that epoch.

**The test** is `a_round_that_overtakes_another_gives_no_epoch_with_an_older_catalog`, in `gateway/watermark/tests.rs`. Its members answer after up to 15 ms, and every epoch changes the catalog. It fails without the fix.
The wrong answer itself was not provoked on real processes.
