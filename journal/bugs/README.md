# Bugs

Each entry says how one bug was found, what caused it, and what was tried. [The decisions](../README.md) have an index of their own.

## The review of de33e19

One file for each bug: how it showed, its cause, its fix, its test and what that cost. The letters and numbers are those of [the review's list](../testing/review-of-de33e19.md).

- [A1: A restore took a client's index for its own, and replaced a client's writes](a1-a-restore-took-a-clients-index-for-its-own.md)
- [A1: A request by a query wrote into an index that it never read](a1-by-query-wrote-into-another-index.md)
- [A1 to A18: A search for other cases of their causes](a1-other-cases-of-the-five-causes.md)
- [A2: one node counted as two](a2-one-node-counted-as-two.md)
- [A2: a member recovered from a machine that had been replaced](a2-recovery-from-a-replaced-machine.md)
- [A3: one seed passed for a majority](a3-one-seed-passed-for-a-majority.md)
- [A4: `_reindex` wrote into its own source](a4-reindex-into-its-own-source.md)
- [A5: Numeric ids became one](a5-numeric-ids-became-one.md)
- [A6: A delete ignored what it was told to leave](a6-a-delete-ignored-its-exclusion.md)
- [A7: A retry with its key acted again](a7-a-retry-acted-again.md)
- [A7: a retry that was held up was applied again](a7-a-retry-that-was-held-up-was-applied-again.md)
- [A8: Later fields times many groups took a node past its memory](a8-later-fields-times-groups-passed-memory.md)
- [A8: Edits of outgrown documents took most of the time from other writes](a8-outgrown-edits-took-most-of-the-time.md)
- [A8: What was accepted was later refused](a8-what-was-accepted-was-later-refused.md)
- [A8: A restore into many groups took small nodes past their memory (partly open)](a8-a-restore-into-many-groups-passed-memory.md)
- [A9: an empty member believed any cluster](a9-an-empty-member-believed-any-cluster.md)
- [A9: Reading a log for its cluster's name passed for sealing](a9-reading-a-log-passed-for-sealing.md)
- [A10: a full disk had no room for `damaged-log/`](a10-a-full-disk-had-no-room-for-damaged-log.md)
- [A10: damaged logs were dropped in turn](a10-damaged-logs-were-dropped-in-turn.md)
- [A10: damaged members erased the catalog](a10-damaged-members-erased-the-catalog.md)
- [A10: one bad slice erased all that were staged](a10-one-bad-slice-erased-all.md)
- [A11: a log that had lost its name was let go](a11-a-removed-log-was-let-go.md)
- [A11: the scrub never read the disk](a11-scrub-never-read-the-disk.md)
- [A12: a start deleted the segments of a lost manifest](a12-a-start-deleted-segments-without-a-manifest.md)
- [A12: other cases in a salvage's replay, and in the formats](a12-other-cases-in-salvage-and-the-formats.md)
- [A12: a salvage applied a write that was refused](a12-salvage-applied-a-write-that-was-refused.md)
- [A12: a salvage deleted or dropped what was left](a12-salvage-deleted-or-dropped-what-was-left.md)
- [A12: a salvage made a document that never was](a12-salvage-made-a-document-that-never-was.md)
- [A13: A command's order or write went to another cluster](a13-an-order-went-to-another-cluster.md)
- [A13: The launcher deleted disks that were needed](a13-the-launcher-deleted-needed-disks.md)
- [A14: `import` lost documents and said that all went well](a14-import-lost-documents.md)
- [A15: An update kept the old number](a15-an-update-kept-the-old-number.md)
- [A16: a bit that flipped in a memtable spread to every replica](a16-a-bit-in-a-memtable-spread.md)
- [A17: a rolled back coordinator was silent](a17-a-rolled-back-coordinator-was-silent.md)
- [A18: three damaged replicas saved nothing](a18-three-damaged-replicas-saved-nothing.md)
- [B1: A facet went by what a later epoch had done to a column](b1-facet-read-a-later-epoch.md)
- [B1: A pass over no seqs divided by zero](b1-pass-over-no-seqs-divided-by-zero.md)
- [B2: A 400 or a 503 after much was applied](b2-refused-but-half-applied.md)
- [B3: A sound write got another client's error](b3-another-clients-error.md)
- [B4: A switch removed the alias that it had just added](b4-alias-switch-removed-the-new-alias.md)
- [B5: A partial update left unmapped the fields that its document had while they were ignored](b5-a-patch-left-an-ignored-field-unmapped.md)
- [B5: A write missed the fields that its mapping had just come to bring](b5-a-write-missed-what-its-mapping-had-just-got.md)
- [B5: A write beside a change from `strict` to `true` could not be found](b5-write-beside-a-change-of-rules.md)
- [B6: Paging lost hits at the end of a range](b6-paging-lost-hits-at-the-end-of-a-range.md)
- [B7: A stale answer had an old `now`](b7-a-stale-answer-had-an-old-now.md)
- [B7: `now` moved under a point in time](b7-now-moved-under-a-pit.md)
- [B7: `now` was before an acknowledged write](b7-now-was-before-an-acknowledged-write.md)
- [B8: A scroll in random order skipped documents](b8-random-scroll-skipped-documents.md)
- [B9: Paging by `_doc` missed documents that nobody wrote](b9-paging-by-doc-missed-documents.md)
- [B10: A reissue changed random scores](b10-reissue-changed-random-scores.md)
- [B11: Parts of mappings, settings and templates were acknowledged and dropped](b11-definitions-were-dropped-in-silence.md)
- [B12: Dates were misread in formats and zones](b12-dates-misread-in-formats-and-zones.md)
- [B13: Corners of queries gave other answers than OpenSearch's](b13-corners-of-queries.md)
- [B14: Top hits forgot the search that they were part of](b14-top-hits-forgot-their-search.md)
- [B15: A search of several indexes refused mapped fields](b15-several-indexes-refused-mapped-fields.md)
- [B16: `_meta` and settings had no history](b16-meta-and-settings-had-no-history.md)
- [B17: A stale answer left after its five seconds](b17-stale-answer-left-late.md)
- [B18: A scroll saw half of an alias's switch](b18-scroll-saw-half-an-alias-switch.md)
- [B18: A scroll chased an alias that was switched again and again](b18-a-scroll-chased-a-switched-alias.md)
- [B19: The retry of an applied write was told that it never would be](b19-a-retry-was-told-never-applied.md)
- [C1: two stops during a start made poison](c1-two-stops-made-poison.md)
- [C2: a member went back to calling a machine that had been replaced](c2-a-replaced-machine-was-called-again.md)
- [C2: members that had new addresses never met again](c2-members-never-met-again.md)
- [C3: an old roster said that the disks were full](c3-an-old-roster-said-the-disks-were-full.md)
- [C3: deletes filled every disk](c3-deletes-filled-the-disks.md)
- [C3: floods of bulks overran the reserve](c3-floods-of-bulks-overran-the-reserve.md)
- [C3: writes were refused for want of room, though every node had room and served](c3-writes-were-refused-though-every-node-served.md)
- [C4: a repartitioning filled the disks by itself](c4-a-repartitioning-filled-the-disks.md)
- [C5: a leader on a bad link stayed in office](c5-a-slow-leader-stayed-in-office.md)
- [C6: lookups of dead peers' names took the threads that sync the disk](c6-lookups-took-the-disks-threads.md)
- [C7: applying waited for a whole backlog of flushes](c7-applying-waited-for-a-whole-backlog.md)
- [What is left of C7: a large epoch stalls writes behind a backlog of flushes](a-large-epoch-stalls-writes-behind-a-backlog.md)
- [C8: a node that had been removed went on saying that it was damaged](c8-a-removed-node-said-it-was-damaged.md)
- [C9: a group that had just been retired was said to have lost two disks](c9-a-retired-group-was-called-lost.md)
- [C9: flags for one start lingered on pods, and two procedures did not work](c9-flags-lingered-on-pods.md)
- [C9: health was green while a node was stranded, and while no write was taken](c9-green-while-a-node-was-stranded.md)
- [C9: idempotency keys outlived their eleven minutes](c9-keys-outlived-their-eleven-minutes.md)
- [C10: an old machine ousted its successor](c10-an-old-machine-ousted-its-successor.md)
- [C11: a segment that was cut short killed its node](c11-a-cut-segment-killed-its-node.md)
- [C12: a repartitioning and clients' writes starved each other](c12-repartitioning-and-writes-starve-each-other.md)
- [C13: Large documents stalled a regrouping, and a hot term's move](c13-large-documents-stalled-reissuing.md)
- [C14: After a bulk load, restarted replicas refused all writes](c14-released-slices-refused-writes-after-a-start.md)
- [C15: searches under a point in time waited out an election](c15-pit-searches-waited-for-elections.md)
- [C16: Names with commas were not waited for](c16-names-with-commas-were-not-waited-for.md)
- [C17: damage at a start was not counted](c17-damage-at-a-start-was-not-counted.md)
- [C18: a member that restarts while a zone is down stops everything (open)](c18-a-restart-while-a-zone-is-down.md)
- [D1: Large proposals and aliases filled the links between nodes](d1-large-proposals-and-aliases-filled-the-links.md)
- [D1: Wide mappings stopped the cluster for good](d1-mappings-stopped-the-cluster.md)
- [D2: Chosen keywords stalled every write](d2-chosen-keywords-stalled-every-write.md)
- [D3: A `dis_max` inside `nested` doubled its work at each level](d3-nested-dis-max-doubled-its-work.md)
- [D4: A `time_zone` that was a POSIX rule looped for ever](d4-time-zone-rule-looped-for-ever.md)
- [D5: Patterns in `_aliases` stopped the coordinator](d5-alias-patterns-stopped-the-coordinator.md)
- [D6: Gzip of empty blocks froze nodes](d6-gzip-of-empty-blocks-froze-nodes.md)
- [D7: A web page could take all points in time](d7-web-page-took-all-points-in-time.md)
- [D8: Costly bulks stopped other clients' writes](d8-costly-bulks-stop-other-writes.md)
- [D8: A bulk that wrote one id many times took time by the square of that](d8-one-id-many-times-took-quadratic-time.md)
- [D9: Tiny patches of a large document stopped other clients' writes](d9-tiny-patches-stop-other-writes.md)
- [D10: searches that were slow to compile took every thread](d10-slow-searches-took-every-thread.md)
- [D11: Patterns of names held the workers](d11-patterns-of-names-held-the-workers.md)
- [D11: Small reads of many indexes held the workers](d11-reads-of-many-indexes-held-the-workers.md)
- [D12: Answers that nobody read were on no account](d12-unread-descriptions-passed-the-memory.md)
- [D13: Patterns were built anew for every epoch](d13-patterns-were-built-for-every-epoch.md)
- [D14: An `_analyze` with a pattern ignored its timeout](d14-analyze-ignored-its-timeout.md)
- [D15: One byte after a request kept it from being cancelled](d15-one-more-byte-defeated-cancelling.md)
- [E1: The referee read one bulk back at two epochs](e1-the-referee-read-a-bulk-at-two-epochs.md)
- [E2: a replica served what it alone had derived](e2-a-replica-served-what-it-alone-had-derived.md)
- [E2: the known limits, and how each was settled](e2-known-limits.md)
- [E2: the other known limits of damage and disks](e2-limits-of-damage-and-disks.md)
- [E3: The witness blamed the server for its own idle connections](e3-the-witness-blamed-the-server-for-its-idle-connections.md)
- [E4: Bursts of steps held a connection, or every worker](e4-bursts-of-steps-held-the-workers.md)
- [E4: Costly searches got other clients' cheap ones refused](e4-costly-searches-got-others-refused.md)
- [E4: One large write left small ones waiting for a flush](e4-one-large-write-left-small-ones-waiting-for-a-flush.md)
- [E4: `amplify` took its own bystander for work after a timeout](e4-the-bystander-passed-for-work-after-a-timeout.md)
- [E5: A flood timed writes out, where a 429 was due](e5-a-flood-timed-writes-out.md)
- [E5: Checks that were lenient](e5-checks-that-were-lenient.md)
- [E6: A large bulk holds up other writes (partly open)](e6-a-bulk-holds-up-other-writes.md)
- [E7: Searches waited for an election after a commit that both followers had missed](e7-a-commit-that-both-followers-missed.md)
- [E7: Two known limits that break no promise](e7-limits-of-pins-and-stale-answers.md)
- [E8: feeds that were large never arrived, and stopped all writes](e8-large-feeds-never-arrived.md)
- [E9: a panic in a flush or a merge ended the keeper in silence](e9-a-panic-in-a-flush-was-silent.md)
- [E9: old replicas are closed before new ones are opened (no bug)](e9-closing-before-opening.md)
- [E10: Bodies took memory before they arrived](e10-promised-bodies-took-memory.md)
- [E11: One API key could take another's `Idempotency-Key`](e11-one-api-key-took-anothers-idempotency-key.md)
- [E11: `epochal status` printed clients' terminal escapes](e11-status-printed-terminal-escapes.md)
- [E12: A slow clock stopped a node, and a pit ended though it was renewed](e12-a-slow-clock-and-an-old-pit.md)
- [E13: A directory that `61a03ac` wrote no longer opens](e13-a-directory-from-before-any-release.md)
- [E14: Two rows of the fault table missed their limits on time](e14-two-rows-of-the-fault-table-missed-on-time.md)
- [E15: a directory without its identity passed for new, and lost epochs were sealed again](e15-nameless-directories-and-epochs-sealed-again.md)
- [E16: `_reindex` refused a document that had grown](e16-reindex-refused-a-grown-document.md)
- [E17: An unquoted `1.10` in a query of a keyword meant `1.1`](e17-an-unquoted-fraction-in-a-keyword.md)
- [E18: A request that said it was restoring had no limit on mappings](e18-a-restore-had-no-limit-on-mappings.md)
- [E18: One API key could take every turn of long work](e18-one-key-took-every-turn.md)
- [E19: Small differences from OpenSearch](e19-small-differences-from-opensearch.md)
- [E20: Each hand-over had a batch send all of its slices again](e20-a-hand-over-sent-every-slice-again.md)
- [E20: Small writes queued behind what their node's replicas fetched](e20-small-writes-queued-behind-a-replicas-downloads.md)
- [E21: Copies that were held up outlived their keys](e21-held-up-copies-outlived-their-keys.md)
- [E22: a successor decided before both of its peers knew of it](e22-a-successor-decided-before-its-peers-knew-of-it.md)
- [E23: Changes of a mapping's rules kept a large bulk out](e23-changes-of-rules-kept-a-bulk-out.md)
- [E24: A restore checked its index, and then acted by name](e24-a-restore-acted-by-name.md)
- [E25: A patch was applied without the fields that would have made its document too costly](e25-a-patch-was-applied-without-its-costly-fields.md)
- [E26: A gateway of the last release let a restore replace a client's write](e26-an-old-gateway-let-a-restore-replace-a-write.md)
- [E27: lost epochs were sealed again, and nothing showed it](e27-lost-epochs-were-sealed-again.md)
- [E28: a replica that heard no peer repeated its mistake](e28-a-replica-alone-repeated-its-mistake.md)
- [E30: a forged chain of certificates kept a thread busy](e30-a-forged-chain-kept-a-thread-busy.md)
- [E31: a fetch while a peer catches up](e31-a-fetch-while-a-peer-catches-up.md)
- [E32: Of 48 writers of one document, many got a 429](e32-writers-of-one-document-were-refused.md)
- [E33: Three small differences from OpenSearch](e33-three-small-differences.md)
- [T: A scroll refused a `min_epoch` that had yet to come](t-a-scroll-refused-its-min-epoch.md)
- [T: `now` was up to 150 ms off the gateway's clock](t-now-was-not-the-gateways-clock.md)
- [T: A refused request by a query kept its snapshot for its retry](t-a-refused-request-by-a-query-kept-its-snapshot.md)
- [E34: Small writes queued behind their node's feeds, and behind a backup](e34-small-writes-queued-behind-feeds.md)
- [E35: A pattern that fitted a filtered alias passed for the whole index](e35-a-pattern-passed-for-a-whole-index.md)
- [E36: A second import of CSV cut off the fraction that the first had refused](e36-a-second-import-cut-a-fraction-off.md)
- [E39: Versions after a gap in a salvage, and empty numbers in a restore](e39-versions-in-a-salvage-and-empty-numbers-in-a-restore.md)
- [E40: A refusal for a limit was older than its epoch](e40-a-refusal-for-a-limit-was-older-than-its-epoch.md)
- [E37: `cluster add` reused what an interrupted removal had left](e37-add-reused-what-a-removal-had-left.md)
- [E38: A document with very many keywords was spelt out for each term that found it](e38-a-long-row-was-spelt-out-for-each-term.md)

## Found by testers

- [T: OpenSearch's clients send a write again after a 504, and so can store it twice](t-clients-resend-a-write-after-a-504.md)
- [T: The retry of a request that had made its index got a 400](t-a-keyed-create-was-told-never-applied.md)
- [T: Some stale answers did not say so](t-stale-answers-had-no-mark.md)
- [T: `nodes remove` said "done" while the nodes still held replicas](t-remove-was-done-early.md)
- [T: An order that was held up removed a new node of the same name](t-a-late-order-removed-a-new-node.md)
- [T: A restore's request that was held up undid the rules of a mapping](t-a-restore-lost-the-rules-of-a-mapping.md)
- [T: A restart forgot the nodes that were added beside it](t-a-restart-forgot-added-nodes.md)
- [T: Two machines gave their new nodes one name](t-two-machines-gave-one-name.md)
- [T: A failed `cluster up` killed a cluster that was serving](t-up-killed-a-serving-cluster.md)
- [T: The status ignored its `timeout`](t-the-status-ignored-its-timeout.md)
- [T: A first document lost its own fractions](t-a-first-document-lost-its-own-fractions.md)
- [T: An upsert that was never stored chose a field's type](t-an-unused-upsert-chose-a-type.md)
- [T: A missing alias was said to exist beside one that did](t-a-missing-alias-was-said-to-exist.md)
- [T: `cluster replace` said done, and had deleted nothing](t-replace-did-not-replace.md)
- [T: The fault table's false clocks missed the clock behind `now`](t-the-false-clock-missed-the-nodes.md)
- [T: JavaScript could not page past a missing `long`](t-javascript-could-not-page-past-a-missing-long.md)
- [T: A client that sniffs kept only one gateway](t-a-client-that-sniffs-kept-one-gateway.md)
- [T: A copy read a replica that had not fetched the last segments](t-a-copy-read-a-lagging-replica.md)
- [T: A partial update with a routing hid a document](t-a-routed-update-hid-a-document.md)
- [T: A refusal outlived a raised limit](t-a-refusal-outlived-a-raised-limit.md)
- [T: Health is red beside one bad link](t-health-is-red-beside-one-bad-link.md)
- [T: A client that sniffed passed over a gateway that coordinates](t-sniffing-dropped-a-gateway.md)
- [T: Four corners of `exists`, `copy_to`, `must_exist` and CSV (partly open)](t-four-corners.md)
- [T: A clause that an empty range rules out is highlighted](t-a-ruled-out-clause-is-highlighted.md)
- [T: `default_search` was passed over](t-default-search-was-passed-over.md)
- [T: An analyzer's list in one string was one word](t-a-list-in-one-string-was-one-word.md)
- [T: A copy from OpenSearch left out the writes since its last refresh](t-a-copy-missed-unrefreshed-writes.md)
- [T: A copy of a filtered alias took the whole index](t-a-copy-ignored-the-filter-of-an-alias.md)
- [T: An import of CSV turned the keyword 7 into 7.0](t-csv-changed-the-values-of-keywords.md)
- [T: An import mapped a price as a float or a long by chance](t-import-guessed-types-by-a-race.md)
- [T: A copy from OpenSearch lost the fields that were left out of `_source`](t-a-copy-lost-fields-left-out-of-the-source.md)
- [T: A column of CSV with a dot made no object](t-csv-with-dots-made-no-objects.md)
- [T: An import stored the actions of a `_bulk` file as documents](t-import-stored-the-actions-of-a-bulk.md)
- [An earlier line of an import could replace a later one](an-earlier-line-won-in-a-smaller-bulk.md)
- [T: A write during a copy or a restore was never found by its new fields](t-a-write-during-a-copy-was-never-found.md)
- [T: An interrupted copy could be filled up, and then ignored new fields for good](t-a-resumed-copy-ignored-new-fields.md)
- [T: A copy of documents alone undid what clients wrote meanwhile](t-documents-only-undid-newer-writes.md)
- [T: A long copy undid deletes, and any copy a `noop`](t-a-long-copy-undid-deletes.md)
- [T: A copy of documents alone overwrote an index that took its name](t-documents-only-followed-a-name.md)
- [T: A client's delete failed a copy](t-a-delete-failed-a-copy.md)
- [T: Java's high-level client took a failed search for a success](t-java-took-a-failed-search-for-a-success.md)
- [T: Plain calls of Java's high-level client got a 400](t-javas-plain-calls-were-refused.md)
- [T: A text that was cut inside an emoji got a 400](t-half-an-emoji-is-refused.md)
- [T: JavaScript's bulk helper gave up at a 429 (no promise is broken)](t-javascripts-bulk-helper-met-a-429.md)
- [T: A scroll of several indexes had short pages](t-a-scroll-of-several-indexes-had-short-pages.md)
- [T: An `_msearch` ignored the `keep_alive` of all but its first search](t-an-msearch-ignored-later-keep-alives.md)
- [T: A request by a query lost its own point in time](t-a-request-by-a-query-lost-its-own-pin.md)
- [T: A restore all but stopped while clients rewrote its documents](t-a-restore-crawled-beside-writers.md)
- [T: A write by an alias failed a whole restore](t-a-write-by-an-alias-failed-a-restore.md)
- [T: A retried `_reindex` was refused for the index that it had made](t-a-retried-reindex-met-its-own-destination.md)
- [T: A range of a `scaled_float` did not round its bounds](t-a-range-of-a-scaled-float-was-not-rounded.md)
- [T: A backup through an old gateway passed an unfinished index for finished](t-a-backup-by-an-old-gateway-laundered-an-index.md)
- [T: Attempts at a request by a query leaked points in time](t-attempts-by-a-query-leaked-pins.md)
- [T: A scroll's id outgrew the URL](t-a-scrolls-id-outgrew-the-url.md)
- [T: A point in time expired while it was searched](t-a-point-in-time-expired-while-it-was-searched.md)
- [T: A late catalog came without its roster](t-a-late-catalog-came-without-its-roster.md)
- [T: An outdated order was repeated without a pause](t-an-outdated-order-was-repeated-without-a-pause.md)
- [T: A patch during a restore missed a field that was mapped later](t-a-patch-during-a-restore-missed-a-later-field.md)
- [T: A refusal was older than its epoch](t-a-refusal-was-older-than-its-epoch.md)
- [T: The batches of a request by a query outgrew a bulk](t-batches-by-a-query-outgrew-a-bulk.md)
- [Analysis differed from OpenSearch in silence](analysis-differed-from-opensearch.md)
- [E42: `_reindex` mapped a field with fractions as a `long`](e42-reindex-cut-fractions-off.md)
- [Lead 43: a shuffled scroll through a gateway of `de33e19`](e43-a-shuffle-through-an-old-gateway.md)
- [E44: A salvage gave a source another version than it was acknowledged with](e44-a-salvage-gave-a-source-another-version.md)
- [E47: Actions on aliases differed from OpenSearch's, and a retry's 404 lacked its index](e47-actions-on-aliases.md)
- [An item passed an earlier one that was sent to a reserved alias](t-an-item-passed-one-for-a-reserved-alias.md)
- [`import` misread three more kinds of file](t-import-misread-three-more-files.md)
- [T: Prefixes, price facets and `Item No.`](t-searches-go-by-their-epochs-version.md)
- [T: Sound items of a bulk got a 400, which shippers drop](t-sound-items-got-a-400.md)
- [`--without-seed` left a false vacancy behind](t-without-seed-left-a-false-vacancy.md)
- [A boost reached a `min_score` inside a `boosting` query](t-a-boost-reached-an-inner-min-score.md)
- [Two builds counted the catalog's versions differently](t-two-builds-counted-the-catalog-differently.md)
- [T: A script that inverts scores met the plan for rare words](t-a-script-met-the-plan-for-rare-words.md)
- [`import --from` refused a similarity that the index defines](v8-a-copy-refused-a-similarity.md)
- [A failing script told a limited key of hidden documents](v8-a-failing-script-told-of-hidden-documents.md)
- [An index with `blocks.read_only` could be deleted](v8-a-read-only-index-was-deleted.md)
- [A continuous restore gave old mappings to an index with later settings](v8-a-replay-met-the-settings-of-a-later-epoch.md)
- [A restore lacked the settings that its mapping rests on](v8-a-restore-lacked-the-settings-of-its-mapping.md)
- [A scroll forgot the filter of its alias after the first page](v8-a-scroll-forgot-the-filter-of-its-alias.md)
- [A write by a query lost the fields that a mapping's `_source` hides](v8-a-write-by-a-query-lost-hidden-fields.md)
- [Three ways of naming an alias lost its filter](v8-counts-passed-over-the-filter-of-an-alias.md)
- [Two live reindexes shared a destination](v8-two-live-reindexes-shared-a-destination.md)
- [A fetch asked the disk for hundreds of megabytes](v8-a-fetch-read-far-ahead.md)
- [T: A `dis_max` capped huge scores](t-dis-max-capped-huge-scores.md)
- [T: Two tests failed by chance](t-two-tests-failed-by-chance.md)
- [A continuous backup drew repartitioning out](v8-a-continuous-backup-drew-repartitioning-out.md)
- [A page of changes waited behind downloads](v8-a-page-of-changes-waited-behind-downloads.md)
- [A round that overtook another had an old catalog](v8-an-overtaking-round-had-an-old-catalog.md)
- [A restarted leader heard no reports](a17-a-restarted-leader-heard-no-reports.md)
- [A second phrase hid the best hits](t-a-second-phrase-hid-the-best-hits.md)
- [Steps waited for their own slots](t-steps-waited-for-their-own-slots.md)

## The review of bb576157

One file for each bug, as above.

- [`?:` did not know the types of `_score` and `_value`](v8-a-conditional-did-not-know-the-type-of-score.md)
- [`?:` made a float of a whole number](v8-a-conditional-made-a-float-of-a-whole-number.md)
- [A context from a multi-field found nothing](v8-a-context-from-a-multi-field-found-nothing.md)
- [A copy went by its first source, and not by its template](v8-a-copy-went-by-its-first-source.md)
- [A cut inside an emoji failed a script](v8-a-cut-emoji-failed-a-script.md)
- [A damaged segment was listed as covered](v8-a-damaged-segment-was-listed-as-covered.md)
- [An alias with a deep filter spoilt every backup](v8-a-deep-filter-spoilt-every-backup.md)
- [A deep template spoilt every snapshot](v8-a-deep-template-spoilt-every-snapshot.md)
- [A document's `_doc_count` was mapped as a plain number](v8-a-doc-count-was-mapped-as-a-number.md)
- [A facet of several indexes mixed formats of dates](v8-a-facet-of-several-indexes-mixed-formats.md)
- [A failed restore had replaced templates](v8-a-failed-restore-had-replaced-templates.md)
- [A failed snapshot kept its store full](v8-a-failed-snapshot-kept-its-store-full.md)
- [The filter `synonym` let a word stand for only the first of several](v8-a-flat-synonym-stood-for-one-word-of-several.md)
- [A full disk failed a reindex with a switch](v8-a-full-disk-failed-a-switch.md)
- [A get told a key with a filter the size of a hidden document](v8-a-get-told-the-size-of-a-hidden-document.md)
- [A gateway that was cut off from the replicas kept its task](v8-a-half-cut-gateway-kept-its-task.md)
- [A hidden index made an alias a 404 for a limited key](v8-a-hidden-index-spoilt-an-alias-for-a-limited-key.md)
- [A hole at the newest snapshot restored an older stream](v8-a-hole-at-the-newest-snapshot-restored-an-older-stream.md)
- [A keyed retry showed the fields that a mapping leaves out](v8-a-keyed-retry-showed-excluded-fields.md)
- [A lenient point was dropped](v8-a-lenient-point-was-dropped.md)
- [A limited key's bulk to over 256 indexes got a 400](v8-a-limited-key-lost-a-bulk-of-many-indexes.md)
- [A lookup ignored its routing](v8-a-lookup-ignored-its-routing.md)
- [A mapping lost what a change left out](v8-a-mapping-lost-what-a-change-left-out.md)
- [A bulk that its mapping multiplies held the watermark for 2 s](v8-a-multiplied-bulk-earned-by-its-bytes.md)
- [A nested score lost its last bit](v8-a-nested-score-lost-its-last-bit.md)
- [A paused gateway blamed the read](v8-a-paused-gateway-blamed-the-read.md)
- [A reindex made a destination that it wrote nothing to](v8-a-reindex-made-a-destination-for-nothing.md)
- [A reindex to one id keeps any of the documents](v8-a-reindex-to-one-id-keeps-any-document.md)
- [A machine that had been replaced kept the survivors of a vacant seat from resuming](v8-a-replaced-machine-stopped-the-survivors.md)
- [A replaced member that still ran made a second majority with one that had not heard of its successor](v8-a-replaced-member-was-found-again.md)
- [A replacement beside a vacant seat waited in silence](v8-a-replacement-beside-a-vacant-seat-waited-in-silence.md)
- [A replacement could not move to the address of the machine that it had replaced](v8-a-replacement-could-not-move-to-the-first-address.md)
- [A restore refused definitions that a cluster held](v8-a-restore-refused-definitions-that-a-cluster-held.md)
- [A restored epoch missed a change that was undone](v8-a-restored-epoch-missed-a-change-that-was-undone.md)
- [A restored template lost its filters and its rules of analysis](v8-a-restored-template-lost-its-filters-and-its-rules.md)
- [A retried switch undid a change of its source's rules](v8-a-retried-switch-undid-a-change-of-rules.md)
- [A revoked key opened points in time](v8-a-revoked-key-opened-points-in-time.md)
- [A salvage after a switch dropped old documents](v8-a-salvage-after-a-switch-dropped-old-documents.md)
- [A salvage of two damaged copies reset versions and lost edits](v8-a-salvage-of-two-damaged-copies-reset-versions-and-lost-edits.md)
- [A score told a key with a filter of hidden features](v8-a-score-told-of-hidden-features.md)
- [A script rounded an `unsigned_long`](v8-a-script-rounded-an-unsigned-long.md)
- [A second damaged copy made a salvage lose documents](v8-a-second-damaged-copy-made-a-salvage-lose-documents.md)
- [A `size` of 0 deleted every match](v8-a-size-of-zero-deleted-every-match.md)
- [A slop kept different words off one position](v8-a-slop-kept-words-off-one-position.md)
- [A small bulk to many wide indexes passed the memory](v8-a-small-bulk-to-many-wide-indexes-passed-memory.md)
- [A snapshot counted hidden documents](v8-a-snapshot-counted-hidden-documents.md)
- [A snapshot was deleted under its restore](v8-a-snapshot-was-deleted-under-its-restore.md)
- [A sound patch of a point got a 400](v8-a-sound-patch-of-a-point-got-a-400.md)
- [A store that went back left backups without their objects](v8-a-store-that-went-back-left-backups-without-their-objects.md)
- [A sweep hollowed what a rollback brought back](v8-a-sweep-hollows-what-a-rollback-brings-back.md)
- [A switch ended a `_reindex` that read its source](v8-a-switch-ended-a-reindex-of-its-source.md)
- [A switch kept rules that it was told to replace](v8-a-switch-kept-rules-that-it-replaced.md)
- [A switch kept the deletes of its destination](v8-a-switch-kept-the-deletes-of-its-destination.md)
- [A switch refused the `copy_to` of an old index](v8-a-switch-refused-an-old-copy-to.md)
- [A switch undid a field that was mapped as it began](v8-a-switch-undid-a-field-that-was-mapped-as-it-began.md)
- [A task came on record without its point in time](v8-a-task-began-without-its-pin.md)
- [A document that was too costly chose a field's type](v8-a-too-costly-document-chose-a-type.md)
- [A member whose seat is vacant cannot stand in for another](v8-a-vacant-seat-cannot-stand-in.md)
- [A `write` key could rethrottle an admin's switch](v8-a-write-key-rethrottled-a-switch.md)
- [An alias took a filter that did not fit its index](v8-an-alias-took-an-unfit-filter.md)
- [A machine that was replaced under its own DNS name evicted its replacement](v8-an-old-machine-evicted-its-replacement.md)
- [`_update_by_query` cut the fractions of a new field](v8-an-update-by-a-query-cut-fractions.md)
- [Java's high-level client could not print an error](v8-c1-java-could-not-print-an-error.md)
- [The answer to a HEAD was said to be compressed](v8-c2-a-head-was-said-to-be-compressed.md)
- [Java's high-level client could not take snapshots or cancel tasks](v8-c3-java-could-not-take-snapshots.md)
- [A client that hung up left its point in time](v8-c4-a-client-that-hung-up-left-its-pin.md)
- [Changes of the sets waited for one disk for ever, or took no heed of any](v8-changes-of-the-sets-and-tight-disks.md)
- [Each word looked its pattern up under one lock](v8-each-word-looked-its-pattern-up.md)
- [`exists` missed a field that was only stored](v8-exists-missed-a-field-that-was-only-stored.md)
- [`exists` took time by the square of the fields](v8-exists-took-quadratic-time.md)
- [A client that had stopped waiting for a `100 Continue` lost its refusal](v8-expect-continue-lost-its-refusal.md)
- [Failures of availability that were seen once](v8-failures-that-were-seen-once.md)
- [Failures under load that were run again](v8-failures-under-load-that-were-run-again.md)
- [`fields` left out a `flat_object`](v8-fields-left-out-a-flat-object.md)
- [`filter_path` sorted the members of objects](v8-filter-path-reordered-members.md)
- [Four kinds of request ignored an `Idempotency-Key`](v8-four-requests-ignored-idempotency-keys.md)
- [Three harmless spellings refused a whole bulk](v8-harmless-spellings-refused-a-bulk.md)
- [Histograms of several indexes were refused](v8-histograms-of-several-indexes-were-refused.md)
- [I1: `import` chose between two fair readings](v8-i1-import-chose-between-two-readings.md)
- [I2: `import` changed cells without a remark](v8-i2-import-changed-cells-in-silence.md)
- [I3: `import` printed `date`, and gave none](v8-i3-import-said-date-and-gave-none.md)
- [I4: `import` cut off fractions behind half an emoji](v8-i4-import-cut-fractions-behind-half-an-emoji.md)
- [An import cut off fractions in the target of a `copy_to`](v8-import-cut-copied-fractions.md)
- [An import dropped members, and passed over a mapping's rule](v8-import-dropped-members-and-passed-rules.md)
- [An import made up versions](v8-import-made-up-versions.md)
- [`import` misread a first row, a barcode and a version](v8-import-misread-a-row-a-barcode-and-a-version.md)
- [An import replaced bad bytes in silence](v8-import-replaced-bad-bytes.md)
- [An import took thousands for decimals, and dropped a routing](v8-import-took-thousands-for-decimals-and-dropped-a-routing.md)
- [`import` went by one type of a field](v8-import-went-by-one-type-of-a-field.md)
- [`indices_boost` ignored unknown names](v8-indices-boost-ignored-unknown-names.md)
- [J1: A resumed task emptied a new index](v8-j1-resumed-task-emptied-a-new-index.md)
- [J2: A live reindex overwrote clients' writes to its destination](v8-j2-switch-overwrote-its-destination.md)
- [J3: A switch forgot the versions of deletes](v8-j3-switch-forgot-deletes.md)
- [J4: A switch undid mappings and write blocks](v8-j4-switch-undid-mappings-and-blocks.md)
- [J5: `_changes?after=EPOCH` gave the feed of another index](v8-j5-changes-of-another-index.md)
- [J6: A paused read of the feed skipped changes](v8-j6-paused-read-skipped-changes.md)
- [J7: A repeated step had another time or script (also J9)](v8-j7-repeated-step-had-other-inputs.md)
- [J8: A switch did not replace the objects and analyzers that it redefined](v8-j8-a-switch-did-not-replace-objects.md)
- [J9: A resumed task never ended](v8-j9-a-resumed-task-never-ended.md)
- [J10: A switch of large documents refused its own batches for ever](v8-j10-a-switch-of-large-documents-refused-itself.md)
- [J11: A switch left a write by a query half done](v8-j11-a-switch-left-a-write-by-a-query-half-done.md)
- [J12: Closing all points in time ended the running tasks](v8-j12-closing-points-in-time-ended-tasks.md)
- [J13: A throttled switch stopped following](v8-j13-a-throttled-switch-stopped-following.md)
- [J14: A refused switch left its index](v8-j14-a-refused-switch-left-its-index.md)
- [J15: A throttled request that was no task lost its pin](v8-j15-an-unlisted-request-lost-its-pin.md)
- [J16: A long request that had changed nothing was no task](v8-j16-a-request-of-noops-was-no-task.md)
- [K10: A restore dropped write blocks](v8-k10-a-restore-dropped-write-blocks.md)
- [K16: A hit that only we had](v8-k16-a-hit-that-only-we-had.md)
- [K31: a limited key was shown what a mapping leaves out of `_source`](v8-k31-a-limited-key-saw-what-the-source-leaves-out.md)
- [K31: scripts showed a limited key what a mapping leaves out of `_source`](v8-k31-scripts-showed-what-the-source-leaves-out.md)
- [K35: a proxy's name needed `--insecure`](v8-k35-a-proxy-needed-insecure.md)
- [K40: a bulk of 10 MB made other clients' writes time out](v8-k40-a-bulk-of-ten-megabytes-failed-other-writes.md)
- [K41: the second edit of an outgrown document made other writes time out](v8-k41-a-second-edit-failed-other-writes.md)
- [K41: one small edit made other clients' writes time out](v8-k41-one-edit-failed-other-writes.md)
- [K47 and K55: memory outside the shares, and late answers (not reproduced)](v8-k47-k55-not-reproduced.md)
- [K50: A switch read again all that it had followed, and did not end](v8-k50-a-switch-read-what-it-had-followed.md)
- [K54: with far too few cores, an overload stops all acknowledgements (open)](v8-k54-one-core-stops-acknowledgements.md)
- [K55: merging buckets outlasted the timeout](v8-k55-merging-buckets-outlasted-the-timeout.md)
- [K67: A random test failed once, and its seed was lost](v8-k67-a-lost-seed.md)
- [Leads about aliases, several indexes and phrases](v8-leads-about-aliases-and-phrases.md)
- [What became of the leads about backups](v8-leads-about-backups.md)
- [`--lost-for-good` did not reach a member that had restarted](v8-lost-for-good-did-not-reach-the-vacant-seat.md)
- [M1: A template lost the filter of its alias](v8-m1-a-template-lost-the-filter-of-its-alias.md)
- [M2: An item got the 429 of another index](v8-m2-an-item-got-the-429-of-another-index.md)
- [M3: An added key shared idempotency keys with the shop](v8-m3-an-added-key-shared-idempotency-keys-with-the-shop.md)
- [M4: Two keys had one application](v8-m4-two-keys-had-one-application.md)
- [M5: A large retry in a socket was applied twice](v8-m5-a-large-retry-in-a-socket-was-applied-twice.md)
- [M6: A hash cut a path short](v8-m6-a-hash-cut-a-path-short.md)
- [M7: Two creates of a script both succeeded](v8-m7-two-creates-of-a-script-both-succeeded.md)
- [M8 and K20: a closed index was searched and emptied](v8-m8-a-closed-index-was-emptied.md)
- [M9 and K20: an alias lost its routing](v8-m9-an-alias-lost-its-routing.md)
- [M10's rest: A rehearsal was trusted where it could be wrong](v8-m10-a-rehearsal-was-trusted.md)
- [A write that lost a race, or was refused as a whole, chose a field's type](v8-m10-a-write-that-lost-a-race-chose-a-type.md)
- [M10: A failed update or an unused `upsert` chose a field's type](v8-m10-what-was-never-stored-chose-a-type.md)
- [M11: `_reindex` still cut fractions off](v8-m11-reindex-still-cut-fractions.md)
- [M12: a search used a stored script of a later epoch](v8-m12-a-search-used-a-later-stored-script.md)
- [M13: a point in time passed over its alias's new filter](v8-m13-a-point-in-time-passed-over-a-new-filter.md)
- [M14: date math in a name found nothing](v8-m14-date-math-found-nothing.md)
- [M15: `If-Match` and `wait_for_active_shards` were ignored](v8-m15-conditions-of-a-write-were-ignored.md)
- [M16: `ignore_malformed` refused an object, and a change of it was not obeyed](v8-m16-ignore-malformed-was-not-obeyed.md)
- [M17: One bad new field starved a bulk](v8-m17-a-bad-new-field-starved-a-bulk.md)
- [M18: a quoted number refused a whole bulk](v8-m18-a-quoted-number-refused-a-bulk.md)
- [M19: a chunked or gzipped bulk got no more time](v8-m19-a-chunked-bulk-got-no-more-time.md)
- [M20: a gateway that had just started said to finish the upgrade](v8-m20-a-new-gateway-said-to-finish-the-upgrade.md)
- [`max_expansions` was cut to 1,024 in silence](v8-max-expansions-was-cut-in-silence.md)
- [Moves of replicas that never ended](v8-moves-that-never-ended.md)
- [O2: An old template spoilt its backups](v8-o2-an-old-template-spoilt-its-backups.md)
- [O5: Putting an alias again expired its feed](v8-o5-putting-an-alias-again-expired-its-feed.md)
- [O7: an upgraded cluster refused its own backup](v8-o7-upgraded-cluster-refused-its-own-backup.md)
- [O8: a later `default_search` was passed over](v8-o8-later-default-search-was-passed-over.md)
- [O9: a pattern reset no `analysis`](v8-o9-pattern-reset-no-analysis.md)
- [O12: a continuous backup that an old gateway had cancelled was not started anew](v8-o12-cancelled-backup-was-not-started-anew.md)
- [One index of a backup could not be restored whole](v8-one-index-of-a-backup-could-not-be-restored-whole.md)
- [One short disk tore the continuous backup](v8-one-short-disk-tore-the-continuous-backup.md)
- [One script stopped all writes for good](v8-p1-one-script-stopped-all-writes.md)
- [Entries that a script moved were lost](v8-p2-moved-entries-were-lost.md)
- [Appending a string destroyed a list](v8-p3-appending-destroyed-a-list.md)
- [Copying characters destroyed emoji](v8-p4-copying-characters-destroyed-emoji.md)
- [Dates lost their microseconds](v8-p5-dates-lost-their-microseconds.md)
- [Sums of streams were wrong](v8-p6-sums-of-streams-were-wrong.md)
- [A boost hid a failing score script](v8-p7-a-boost-hid-a-failing-script.md)
- [P8 and P9: A script that was not needed failed its search](v8-p8-p9-needless-scripts-failed-searches.md)
- [The last day of 9999 failed a search](v8-p10-the-last-day-of-9999-failed-a-search.md)
- [P11: A sound script behind a failed item got a 409](v8-p11-a-script-behind-a-failed-item-failed-too.md)
- [Q1: A `min_score` beside a category lost matches](v8-q1-min-score-beside-a-category-lost-matches.md)
- [Q2: A search with typos in two texts missed documents](v8-q2-typos-in-two-texts-missed-documents.md)
- [Q3: A sliced scroll missed and repeated edited documents](v8-q3-sliced-scroll-missed-edited-documents.md)
- [Q4: A pattern after synonyms was read by the old rules](v8-q4-patterns-after-synonyms-were-misread.md)
- [Q5: `track_scores` reordered ties](v8-q5-track-scores-reordered-ties.md)
- [Q6: `search_as_you_type` and `index_prefixes` missed prefixes](v8-q6-search-as-you-type-missed-prefixes.md)
- [Q7: Synonyms broke the shingles of a search box](v8-q7-synonyms-broke-shingles.md)
- [Q8 and Q16: Pages of several indexes lost hits, or were refused](v8-q8-q16-paging-several-indexes.md)
- [Q9 and Q10: Facets of several indexes had wrong keys and sums](v8-q9-q10-facets-of-several-indexes.md)
- [Q11: `index_options` was ignored](v8-q11-index-options-were-ignored.md)
- [Q12: A search template dropped a filter](v8-q12-template-dropped-a-filter.md)
- [Q13: Completions missed contexts and ignored options](v8-q13-completions-differed.md)
- [Q14: The split of a hot term changed completions](v8-q14-a-split-changed-completions.md)
- [Q15: Seven small answers differed from OpenSearch's](v8-q15-small-answers-differed.md)
- [Q17 and Q18: Small facets were refused for buckets that nobody would see](v8-q17-q18-small-facets-were-refused.md)
- [Q19: One deep page failed a whole `_msearch`](v8-q19-one-search-failed-a-whole-msearch.md)
- [Q20: A scroll by `_index` refused its own id](v8-q20-scroll-refused-its-own-id.md)
- [Q21: Java's client could not read `_stats` or `_block`](v8-q21-java-could-not-read-stats.md)
- [R1: A member that moved beside a vacant seat never started](v8-r1-a-moved-member-never-started.md)
- [R2: A survivor waited for a vacant seat for ever](v8-r2-a-survivor-waited-for-a-vacant-seat.md)
- [R3: One keyed `DELETE /_scripts/x` stopped a cluster that was being upgraded](v8-r3-a-keyed-refusal-stopped-a-mixed-cluster.md)
- [R4: The advice to start a member with an empty disk lost writes](v8-r4-advice-lost-writes.md)
- [R5: Deleting small documents filled the disk](v8-r5-deleting-small-documents-filled-the-disk.md)
- [R6: A member that was replaced while it was only cut off gave old answers as fresh](v8-r6-a-replaced-member-answered-stale.md)
- [R7: An old template was read by the new rules of analysis](v8-r7-an-old-template-changed-its-rules.md)
- [R8: A group's move blocked the rebuild that it needed](v8-r8-a-moving-group-blocked-the-rebuild-that-it-needed.md)
- [R9: An order at version 6 stranded both builds](v8-r9-an-order-at-version-6-stranded-both-builds.md)
- [R10: Deleting large documents freed nothing](v8-r10-deleting-large-documents-freed-nothing.md)
- [R11: A point in time on one index kept the files of another that was deleted](v8-r11-an-unrelated-point-in-time-kept-a-deleted-index.md)
- [R12: The conversion overran the disks' reserve](v8-r12-the-conversion-overran-the-reserve.md)
- [R13: A gateway that could not call out stopped all repartitioning](v8-r13-a-mute-gateway-stopped-all-regrouping.md)
- [R14: One short disk stopped a repartitioning in silence](v8-r14-one-short-disk-stopped-a-repartitioning-in-silence.md)
- [R15: A replica that had caught up refused writes](v8-r15-a-replica-that-had-caught-up-refused-writes.md)
- [R16: Retries during an outage blocked bulks after it](v8-r16-retries-in-an-outage-blocked-bulks-after-it.md)
- [R17: points in time whose opening got a 503 stayed open](v8-r17-refused-points-in-time-stayed-open.md)
- [R18: Beside a vacant seat, the status named no obstacle](v8-r18-a-vacant-seat-was-no-obstacle-in-the-status.md)
- [R19: An evacuated cluster could not replace or restart a node](v8-r19-an-evacuated-cluster-could-not-replace-a-node.md)
- [R20: health failed beside a frozen node, and so did clients that sniff](v8-r20-surveys-waited-for-a-frozen-node.md)
- [R21: `cluster up` dropped `--snapshot-folder` for an existing cluster](v8-r21-cluster-up-dropped-a-snapshot-folder.md)
- [R22: a stale `_cat/count` had no mark](v8-r22-a-stale-cat-count-had-no-mark.md)
- [R23: an added API key ignored the `timeout`](v8-r23-an-added-key-ignored-the-timeout.md)
- [R24: A costly count blamed a set that it did not need](v8-r24-a-count-blamed-a-set-that-it-did-not-need.md)
- [Repositories ignored idempotency keys](v8-repositories-ignored-idempotency-keys.md)
- [S1: One odd key spoilt every backup](v8-s1-one-odd-key-spoilt-every-backup.md)
- [S2: A removed similarity spoilt backups](v8-s2-a-removed-similarity-spoilt-backups.md)
- [A 409 from S3 counted as an upload](v8-s3-a-conflict-counted-as-an-upload.md)
- [A replaced store went on with the old log](v8-s4-a-replaced-store-went-on-with-the-old-log.md)
- [A hole in the log harmed more than its own epochs](v8-s5-a-hole-in-the-log-harmed-other-epochs.md)
- [An unmounted folder left a hole in the log](v8-s5-an-unmounted-folder-left-a-hole-in-the-log.md)
- [The retention deleted another cluster's backup](v8-s6-retention-deleted-another-clusters-backup.md)
- [A failed listing had all snapshots swept](v8-s7-a-failed-listing-swept-all-snapshots.md)
- [A killed upload stopped the retention](v8-s7-a-killed-upload-stopped-the-retention.md)
- [A paused deletion took a newer snapshot](v8-s8-a-paused-deletion-took-a-newer-snapshot.md)
- [A paused restore overwrote later scripts](v8-s9-a-paused-restore-overwrote-later-scripts.md)
- [A deleted index was missing from covered epochs](v8-s10-a-deleted-index-was-missing-from-covered-epochs.md)
- [A continuous backup ended in silence](v8-s11-a-continuous-backup-ended-in-silence.md)
- [A restore to a time gave a much older state](v8-s12-a-restore-to-a-time-gave-a-much-older-state.md)
- [A repeated replay used a later mapping](v8-s13-a-repeated-replay-used-a-later-mapping.md)
- [S14: A restored epoch had later definitions](v8-s14-a-restored-epoch-had-later-definitions.md)
- [S15: A restore to a time lacked the global state](v8-s15-a-restore-to-a-time-lacked-the-global-state.md)
- [S16: A deleted snapshot came back hollow](v8-s16-a-deleted-snapshot-came-back-hollow.md)
- [S17: A restore of large documents never ended](v8-s17-a-restore-of-large-documents-never-ended.md)
- [S18: Deleting idle indexes stalled the backup](v8-s18-deleting-idle-indexes-stalled-the-backup.md)
- [S19: An overload starved the backup](v8-s19-an-overload-starved-the-backup.md)
- [S20: A gateway that was cut off kept the backup](v8-s20-a-cut-off-gateway-kept-the-backup.md)
- [S21: A short retention tore the backup](v8-s21-a-short-retention-tore-the-backup.md)
- [S22: Twenty seconds of retries lasted two](v8-s22-retries-lasted-two-seconds.md)
- [S23: A restore lost its snapshot](v8-s23-a-restore-lost-its-snapshot.md)
- [S24: A stray file blocked a restore](v8-s24-a-stray-file-blocked-a-restore.md)
- [S25: A throttled restore outlasted its lease](v8-s25-a-throttled-restore-outlasted-its-lease.md)
- [S26: A running snapshot was listed as failed](v8-s26-a-running-snapshot-was-listed-as-failed.md)
- [A script sorted a list otherwise than Painless does](v8-scripts-sorted-otherwise-than-java.md)
- [The shingles of a search box began with stop words](v8-shingles-began-with-stop-words.md)
- [Six small differences from Painless](v8-six-small-differences-from-painless.md)
- [T: A copy's feed gave other `_seq_no`s than its documents had](v8-t-a-copys-feed-had-other-seq-nos.md)
- [T: A delete by a query succeeded in vain beside a switch](v8-t-a-delete-by-a-query-beside-a-switch-deleted-nothing.md)
- [T: The keyed retry of a switch collided with its first copy](v8-t-a-keyed-switch-refused-itself.md)
- [T: A pause of the feed went unnoticed beside a backup](v8-t-a-pause-of-the-feed-went-unnoticed.md)
- [T: A live reindex changed every seeded `random_score`](v8-t-a-switch-changed-random-scores.md)
- [T: A switch lost the settings that were put through its alias](v8-t-a-switch-lost-settings-given-by-its-alias.md)
- [The oldest compiler had other tables of Unicode](v8-the-oldest-compiler-had-other-tables-of-unicode.md)
- [The plan decided whether a script failed its search](v8-the-plan-decided-whether-a-script-failed.md)
- [The restore command replaced newer scripts](v8-the-restore-command-replaced-newer-scripts.md)
- [The status gave a watermark of 0](v8-the-status-forgot-the-watermark.md)
- [The URL overruled parts of a body](v8-the-url-overruled-parts-of-a-body.md)
- [Two clones covered one epoch](v8-two-clones-covered-one-epoch.md)
- [A scroll ignored its `timeout`, and outlived a refused `filter_path`](v8-two-slips-of-scrolls.md)
- [Two things that a restore did not keep](v8-two-things-that-a-restore-does-not-keep.md)
- [A `;` or a raw `>` in a URL, and `Accept` for `_cat`](v8-urls-and-accept-were-read-otherwise.md)
- [W1: The script of a reindex wrote to its own source](v8-w1-a-reindex-script-wrote-to-its-source.md)
- [W2: A header hid a raw `#`](v8-w2-a-header-hid-a-raw-hash.md)
- [W3: A required routing refused every reindex](v8-w3-a-required-routing-refused-every-reindex.md)
- [W4: A script was rehearsed without its document](v8-w4-a-script-was-rehearsed-without-its-document.md)
- [W5: A delete gave the upsert of a script a conflict](v8-w5-a-delete-gave-a-scripts-upsert-a-conflict.md)
- [W6: `_reindex` cut off the fractions of a rank feature](v8-w6-reindex-cut-the-fractions-of-a-rank-feature.md)
- [W7: A short pause got a keyed write refused much later](v8-w7-a-short-pause-refused-a-keyed-write-much-later.md)
- [W8: The destination of a switch could be remapped or closed](v8-w8-the-destination-of-a-switch-could-be-changed.md)
- [`--without-seed` outlasted the absence that it was given for](v8-without-seed-outlasted-its-start.md)
- [X1: A revoked key still read and wrote](v8-x1-a-revoked-key-still-read-and-wrote.md)
- [X2: Refusals told a key with a filter of hidden terms](v8-x2-refusals-told-of-hidden-terms.md)
- [One completion killed every replica](v8-x3-one-completion-killed-every-replica.md)
- [Scripted searches froze every node](v8-x4-scripted-searches-froze-every-node.md)
- [The scripts of a search passed the memory](v8-x5-scripts-of-a-search-passed-the-memory.md)
- [A completion's contexts passed the memory](v8-x6-contexts-of-a-completion-passed-the-memory.md)
- [Script fields froze nodes](v8-x7-script-fields-froze-nodes.md)
- [X8: Small templates froze nodes](v8-x8-small-templates-froze-nodes.md)
- [One small update held its epoch for seconds](v8-x9-one-update-held-its-epoch.md)
- [X10: A small bulk to a wide index held all writes](v8-x10-a-small-bulk-to-a-wide-index-stopped-all-writes.md)
- [X11: a client that stopped reading blocked others' bulks](v8-x11-a-frozen-reader-stopped-bulks.md)
- [X12: one seller's key took all points in time](v8-x12-one-key-took-all-points-in-time.md)
- [X13: one partner's key took all room for fields](v8-x13-one-key-took-all-room-for-fields.md)
- [A busy document lost its say in a new field's type](v9-a-busy-document-lost-its-say-in-a-type.md)
- [K55: A huge bulk used up the time that was kept for its answer](v9-a-bulk-used-up-the-time-kept-for-its-answer.md)
- [A backup relied on a snapshot that had lost an object](v9-a-backup-relied-on-a-snapshot-that-had-lost-an-object.md)
- [A raw `>` got a 400 after a chunked request](v9-a-chunked-request-ended-the-escaping-of-urls.md)
- [A continuous backup rested on a client's snapshot](v9-a-continuous-backup-rested-on-a-clients-snapshot.md)
- [A copy of a cluster joined the original](v9-a-copy-of-a-cluster-joined-the-original.md)
- [A failed snapshot swept the objects of others](v9-a-failed-snapshot-swept-the-objects-of-others.md)
- [A first choice expired before its request's key](v9-a-first-choice-expired-before-its-key.md)
- [A gateway refused reads for a moment after a member was back](v9-a-gateway-refused-reads-after-a-member-was-back.md)
- [`gc_deletes` was not obeyed, so a deleted document came back](v9-gc-deletes-was-not-obeyed.md)
- [An old template began to require a routing](v9-an-old-template-required-a-routing.md)
- [A living zone was evacuated beside a dead one](v9-a-living-zone-is-evacuated-beside-a-dead-one.md)
- [A keyed retry of a block or a close named other indexes](v9-a-keyed-block-named-other-indexes.md)
- [A text with indexed synonyms misses its own shingles](v9-a-text-with-indexed-synonyms-misses-its-own-shingles.md)
- [`import` quotes a number that a template refuses](v9-import-quotes-a-number-that-a-template-refuses.md)
- [`_explain` refuses a routing](v9-explain-refuses-a-routing.md)
- [A keyed retry got another error from a gateway of the other build](v9-a-keyed-retry-got-another-error.md)
- [A keyed update kept its 429](v9-a-keyed-update-kept-its-429.md)
- [A lookup without a routing found nothing](v9-a-lookup-without-a-routing-found-nothing.md)
- [A lost file had an older epoch restored](v9-a-lost-file-had-an-older-epoch-restored.md)
- [A lost folder of anchors had all snapshots swept](v9-a-lost-folder-of-anchors-had-all-snapshots-swept.md)
- [A missing alias hid those that exist](v9-a-missing-alias-hid-those-that-exist.md)
- [A new field in a busy document used up the throttle](v9-a-new-field-in-a-busy-document-used-up-the-throttle.md)
- [A `noop` confirmed a limited key's guess of a hidden value](v9-a-noop-confirmed-a-hidden-value.md)
- [An alias of a pinned epoch lost a deleted index](v9-a-pinned-alias-lost-a-deleted-index.md)
- [A scroll whose first page was refused stayed open](v9-a-refused-first-page-kept-its-scroll.md)
- [A request that had given up kept its turn](v9-a-request-that-gave-up-kept-its-turn.md)
- [A salvage matched rows by seqs that had shifted](v9-a-salvage-matched-rows-by-seqs-that-had-shifted.md)
- [A search's script could not order small and large whole numbers](v9-a-script-could-not-order-small-and-large-numbers.md)
- [A long parameter of a search was a string](v10-a-long-parameter-was-a-string.md)
- [A search box with many synonyms was not restored](v9-a-search-box-with-many-synonyms-was-not-restored.md)
- [A shorter synonym left a gap among shingles](v9-a-shorter-synonym-left-a-gap-among-shingles.md)
- [An unfinished phrase missed a text that ends in a synonym](v10-an-unfinished-phrase-missed-a-last-synonym.md)
- [A phrase of shingles mixed its readings](v9-a-phrase-of-shingles-mixed-its-readings.md)
- [A prefix with two stop words missed the end of a text](v8-a-prefix-with-two-stop-words-missed-the-end.md)
- [A synonym that ends in a stop word is dropped](v8-a-synonym-that-ends-in-a-stop-word-is-dropped.md)
- [A keyed write by a query was stuck again after its gateway had stalled](v9-a-stalled-request-by-a-query-was-stuck-again.md)
- [A client that read slowly but steadily was cut off](v9-a-steady-slow-reader-was-cut-off.md)
- [A synonym with a stop word missed itself](v9-a-synonym-with-a-stop-word-missed-itself.md)
- [A dynamic template without a type lost its options](v9-a-template-without-a-type-lost-its-options.md)
- [A test of wide mappings judged time, and failed CI](v9-a-test-of-wide-mappings-judged-time.md)
- [An alias took in closed indexes](v9-an-alias-took-in-closed-indexes.md)
- [An early retry failed its write by a query](v9-an-early-retry-failed-its-write-by-a-query.md)
- [An empty index of doubles rounded the keys of another](v9-an-empty-index-of-doubles-rounded-keys.md)
- [An idle backup had no lag before it covered anything](v9-an-idle-backup-had-no-lag-before-it-covered-anything.md)
- [A lost cluster's member stopped the founding of a new one](v9-an-old-clusters-member-stopped-a-founding.md)
- [A refused edit of an outgrown document chose a field's type](v9-an-outgrown-edit-chose-a-type.md)
- [Date math failed a whole `_mget`](v9-date-math-failed-a-whole-mget.md)
- [Flat objects starved a bulk again](v9-flat-objects-starved-a-bulk-again.md)
- [Late messages made a member of the coordinator shut out a living peer](v9-late-messages-shut-out-a-living-member.md)
- [One bad link kept a seat vacant](v9-one-bad-link-kept-a-seat-vacant.md)
- [Scripts of searches and tasks changed their rules before the upgrade was finished](v9-scripts-changed-before-the-upgrade-was-finished.md)
- [Scripts that each added a field to one document took turns, and most were refused](v9-scripts-with-new-fields-took-turns.md)
- [Sound scripts were run on every match](v9-sound-scripts-were-run-on-every-match.md)
- [The rule that a write must be sure refused too much](v9-sure-writes-refused-too-much.md)
- [Without frequencies, all synonyms counted as one](v9-synonyms-without-frequencies-counted-as-one.md)
- [Dynamic templates misread dates, objects and arrays](v9-templates-misread-dates-objects-and-arrays.md)
- [The runner of the YAML tests left closed indexes](v9-the-rest-suite-left-closed-indexes.md)
- [Two applications shared one task](v9-two-applications-shared-a-task.md)
- [Two builds gave two answers at one epoch](v9-two-builds-gave-two-answers-at-one-epoch.md)
- [Two changes had no upgrade step](v9-two-changes-had-no-upgrade-step.md)
- [A restore stood still beside small writes](v8-a-restore-stood-still-beside-small-writes.md)
- [A gateway refused reads for a moment after an outage](v9-a-gateway-refuses-reads-just-after-an-outage.md)
- [A gateway never heard where a member had moved](v10-a-gateway-never-heard-where-a-member-had-moved.md)
- [A replaced machine led without any reports](v10-a-replaced-machine-led-without-reports.md)
- [A paused handshake was taken for a slow network](v10-a-paused-handshake-was-taken-for-a-slow-network.md)
- [The simulation forgot a second order to remove a node](v10-the-simulation-forgot-a-second-order.md)
- [A clock that goes back can hide a fork of tenures](v9-a-clock-that-goes-back-hides-a-fork.md)
- [What tenures and moving back broke](v9-what-tenures-broke.md)
- [A restore renamed by other rules than Java's](v10-a-restore-renamed-by-other-rules.md)
- [Every user could read a backup](v10-every-user-could-read-a-backup.md)
- [A snapshot forgot its deletes, so a promoted follower revived documents](v10-a-snapshot-forgot-its-deletes.md)
- [A strict mapping stopped a follower for good](v10-a-strict-mapping-stopped-a-follower.md)
- [Two members split the vote, and writes stood for a second more](v10-two-members-split-the-vote.md)
- [Two unsteady tests were bugs of the program](v10-two-unsteady-tests-were-bugs.md)
- [A thawed gateway said that it was ready](v10-a-thawed-gateway-said-that-it-was-ready.md)
- [Synonyms beside stop words](v10-synonyms-beside-stop-words.md)

## The review of 1578a5ae

A letter and a number name a bug of [that review](../testing/review-of-1578a5ae.md). The others were found while those were being fixed.

- [A copy's member made a majority with one that returned](v11-a-copys-member-made-a-majority-with-a-returning-one.md)
- [A no-break space cut a `query_string`](v11-a-no-break-space-cut-a-query-string.md)
- [A salvage did not name the copy of a switch](v11-a-salvage-did-not-name-a-switchs-copy.md)
- [A salvage obeyed a deletion that never happened](v11-a-salvage-obeyed-an-uncommitted-deletion.md)
- [A salvage saved an index that had been deleted before its epoch](v11-a-salvage-saved-an-index-that-was-deleted-before.md)
- [A unit test compared two times of day](v11-a-unit-test-compared-two-times.md)
- [An empty member never joined beside a vacant seat](v11-an-empty-member-never-joined-beside-a-vacant-seat.md)
- [B1: One damaged file spoiled every later epoch of a backup](v11-b1-damaged-definitions-spoiled-every-later-epoch.md)
- [B2: A wide template of 0.9 spoiled every backup](v11-b2-a-wide-template-spoiled-every-backup.md)
- [B3: A restored template lost its options in silence](v11-b3-a-restored-template-lost-its-options.md)
- [B4: `index_prefixes` that were added later spoiled every restore](v11-b4-late-prefixes-spoiled-every-restore.md)
- [B5: One document of vectors spoiled every restore](v11-b5-accepted-vectors-spoiled-every-restore.md)
- [B6: Settings and filters of a later version were let in before the upgrade was finished](v11-b6-later-settings-were-let-in-before-an-upgrade-ended.md)
- [B7: A slow upload stopped a backup for good](v11-b7-a-slow-upload-stopped-a-backup.md)
- [B8: In S3, one lost object failed every listing](v11-b8-a-lost-object-failed-every-listing.md)
- [B9: A paused gateway raised the alarm for a restore that had succeeded](v11-b9-a-paused-gateway-raised-a-false-alarm.md)
- [B10: A restore merged the aliases of two indexes](v11-b10-a-restore-merged-two-indexes-aliases.md)
- [B11: Lasting failures of a store were silent](v11-b11-lasting-failures-of-a-store-were-silent.md)
- [B12: A long pause passed for a slow store](v11-b12-a-pause-passed-for-a-slow-store.md)
- [B13: A gateway that lost large packets kept the backup](v11-b13-a-gateway-with-a-wrong-mtu-kept-the-backup.md)
- [C1: A member gave up its log for a replaced machine's](v11-c1-a-member-gave-up-its-log-for-a-replaced-machines.md)
- [C2: A restart during an upgrade elected a second leader](v11-c2-a-restart-during-an-upgrade-elected-a-second-leader.md)
- [C3: The member with the only whole log refused itself](v11-c3-the-only-whole-log-was-kept-out.md)
- [Calls, and a seat, stayed with a machine that had been replaced](v11-calls-stayed-with-a-replaced-machine.md)
- [F1: Two followers both took their source's place](v11-f1-two-followers-took-one-place.md)
- [F2: A forced promotion left out what the repository had](v11-f2-a-forced-promotion-left-out-saved-writes.md)
- [F3: A source that could not write to its repository was never fenced](v11-f3-a-source-that-could-not-write-was-never-fenced.md)
- [F4: A long keyed task was applied again by a successor](v11-f4-a-long-task-was-applied-again-by-a-successor.md)
- [F5: A promotion forgot the versions of deleted documents](v11-f5-a-promotion-forgot-deletes.md)
- [F6: A follower followed a staging copy of its source](v11-f6-a-follower-followed-a-copy.md)
- [F7: A write by a query that the source refused was called applied by its successor](v11-f7-a-refused-write-by-a-query-was-called-applied.md)
- [F8: The seq of a lost write came again after a forced promotion](v11-f8-a-lost-writes-seq-came-again.md)
- [F9: A strict mapping stopped a follower for good](v11-f9-a-strict-mapping-stopped-a-follower.md)
- [F10: A prefix hung a node after a forced promotion](v11-f10-a-prefix-hung-a-node-after-a-forced-promotion.md)
- [F11: A follower and a fenced source gave old definitions without a mark](v11-f11-old-definitions-had-no-mark.md)
- [F12: A change of a definition got a final answer from the wrong cluster](v11-f12-a-change-got-a-final-answer-from-the-wrong-cluster.md)
- [F13: A follower's snapshot had the templates of a later epoch](v11-f13-a-followers-snapshot-had-later-templates.md)
- [F14: A follower that was stuck fenced its source](v11-f14-a-stuck-follower-fenced-its-source.md)
- [F16: A key that had expired was refused by a successor](v11-f16-an-expired-key-was-refused-by-a-successor.md)
- [F17: A salvage never ended after a forced promotion](v11-f17-a-salvage-never-ended-after-a-forced-promotion.md)
- [F18: A successor applied a write that its source had finally refused](v11-f18-a-successor-applied-a-refused-write.md)
- [F19: A forced promotion missed a snapshot that had no beacon yet](v11-f19-a-forced-promotion-missed-the-newest-snapshot.md)
- [F20: A slow bucket starved a planned promotion](v11-f20-a-slow-bucket-starved-a-planned-promotion.md)
- [F21: A paused gateway took back a forced fence](v11-f21-a-paused-gateway-took-back-a-forced-fence.md)
- [F22: A fence that was lifted came back](v11-f22-a-lifted-fence-came-back.md)
- [F23: A follower showed what lay beyond its sync point](v11-f23-a-follower-showed-what-lay-beyond-its-sync-point.md)
- [F24: An upgraded follower found other hits than its source](v11-f24-an-upgraded-follower-found-other-hits.md)
- [F25: A forced promotion gave up a sound snapshot](v11-f25-a-forced-promotion-gave-up-a-sound-snapshot.md)
- [F26: A lifted fence came back after a planned promotion was forced](v11-f26-a-fence-came-back-after-a-forced-switch.md)
- [F27: An upgrade fenced a source whose successor had been given up](v11-f27-an-upgrade-fenced-a-source.md)
- [F28: A forced promotion beside a gap logged nothing](v11-f28-a-forced-promotion-did-not-say-what-it-left.md)
- [I1: A quote cut an escaped JSON array](v11-i1-a-quote-cut-an-escaped-array.md)
- [I2: A stock of `5.000` was stored as 5000](v11-i2-a-stock-was-multiplied-by-a-thousand.md)
- [I3: A dialect ignored `--spaces trim`](v11-i3-a-dialect-kept-padding.md)
- [I4: A line feed cut a row of MySQL](v11-i4-a-line-feed-cut-a-row.md)
- [I5: `import --from` rounded the numbers of an alias's filter](v11-i5-a-copy-rounded-an-aliass-numbers.md)
- [I6: `--id-field` dropped `_id` in silence](v11-i6-an-id-was-dropped-in-silence.md)
- [I8: A dump was taken for JSON](v11-i8-a-dump-was-taken-for-json.md)
- [I9: `import --from` refused synonyms that the cluster takes](v11-i9-a-copy-checked-by-old-rules.md)
- [J1: The feed said that a deleted index records no changes](v11-j1-the-feed-denied-recording-changes.md)
- [K1: A fast clock before an upgrade split the cluster](v11-k1-a-fast-clock-before-an-upgrade-split-the-cluster.md)
- [K5: An older disk hid a fork of tenures](v11-k5-an-older-disk-hid-a-fork-of-tenures.md)
- [K13: A restore by time trusted one gateway's clock](v11-k13-one-gateways-clock-was-trusted.md)
- [K16: Shingles and readings were cut short in silence](v11-k16-shingles-were-cut-short.md)
- [K17: An unfinished synonym counted once for each completion](v11-k17-two-completions-counted-twice.md)
- [K18: A read was answered as stale just after an outage](v11-k18-a-stale-answer-just-after-an-outage.md)
- [K19: The retry of a keyed block named other indexes](v11-k19-a-keyed-block-named-other-indexes.md)
- [K20: A write that failed left its new fields in the mapping](v11-k20-a-failed-write-left-its-fields.md)
- [K21: A restored index lacked the reservation of a fill that had ended](v11-k21-a-restore-lacked-an-ended-fills-reservation.md)
- [K23: excluded fields came back until an upgrade was finished](v11-k23-fields-came-back-before-the-upgrade.md)
- [K24: a limited key sorted by a field that was hidden from it](v11-k24-limited-key-sorted-by-a-hidden-field.md)
- [K26: a revoked key's task went on writing](v11-k26-revoked-keys-task-went-on.md)
- [K39: A forced promotion never ended beside damage](v11-k39-a-forced-promotion-never-ended.md)
- [K48: A zone that was away for 90 s copied all of its data](v11-k48-a-short-absence-cost-a-whole-copy.md)
- [K49: A copy took its lender's cores and link](v11-k49-a-copy-took-its-lenders-cores.md)
- [K50: A search was refused that the third replica had time for](v11-k50-the-third-replica-was-not-asked.md)
- [K56: A flush synced each index in turn](v11-k56-a-flush-synced-each-index-in-turn.md)
- [K41, K42, K63, K73 and K75: Failures that did not come back](v11-k73-failures-that-did-not-come-back.md)
- [K74: A start repeated twenty seconds of work](v11-k74-a-start-repeated-much-work.md)
- [K79: A large bulk's retry differed by its `epoch`](v11-k79-a-retry-differed-by-its-epoch.md)
- [K86: a `knn` is refused in a nested aggregation (open)](v11-k86-a-knn-in-a-nested-aggregation.md)
- [L1: An overload that began in a stall was never refused](v11-l1-an-overload-after-a-stall-was-never-refused.md)
- [L2: With a short timeout, an overload stopped all acknowledgements](v11-l2-a-short-timeout-stopped-all-acknowledgements.md)
- [L3: Many gateways together let in too much](v11-l3-many-gateways-let-in-too-much.md)
- [K51: A slow gateway kept refusing its writes](v11-k51-a-slow-gateway-kept-refusing.md)
- [Slow disks passed for a queue](v11-slow-disks-passed-for-a-queue.md)
- [Hiccups got searches refused](v11-hiccups-got-searches-refused.md)
- [Stalls left a margin that refused slow bulks for good](v11-stalls-left-a-margin-for-good.md)
- [A flapping network passed for an overload](v11-a-flapping-network-passed-for-an-overload.md)
- [L4: The referee blamed a late write of unknown outcome](v11-l4-the-referee-blamed-a-late-write.md)
- [A large proposal that had ended well kept a draining gateway from answering](v11-large-proposal-switches-off-the-drain.md)
- [A member dropped out after an old build had tried to register](v11-member-dropped-out-after-an-upgrade.md)
- [`migrate` failed for a long `rebuild_after`](v11-migrate-failed-for-a-long-delay.md)
- [`migrate` refused synonyms that the first release took](v11-migrate-refused-old-synonyms.md)
- [`migrate` waited for a node that had been removed](v11-migrate-waited-for-a-removed-node.md)
- [Q1: A key that ends in a dot hid its texts from phrases](v11-q1-a-key-with-a-dot-hid-its-texts.md)
- [Q2: a script field showed a limited key what `_source` leaves out](v11-q2-script-field-showed-what-is-left-out.md)
- [Q3: A `min_score` in a filter went by one index's statistics](v11-q3-a-min-score-in-a-filter-went-by-one-index.md)
- [Q4: Lines of synonyms in one string were one rule](v11-q4-lines-of-synonyms-were-one-rule.md)
- [Q5: Two synonyms with one stem counted once after a stemmer](v11-q5-one-stem-counted-once-after-a-stemmer.md)
- [Q6: A `search_as_you_type` with n-grams had wrong shingles](v11-q6-ngrams-had-wrong-shingles.md)
- [Q7: The filter `limit` gave a false last shingle](v11-q7-limit-left-a-gap.md)
- [Q8: A star after a typo's distance was dropped](v11-q8-a-star-after-a-distance-was-dropped.md)
- [Q9: A search of all fields left out indexed prefixes](v11-q9-all-fields-left-out-indexed-prefixes.md)
- [Q10: lookups beside `top_hits` passed the node's memory](v11-q10-lookups-beside-top-hits-passed-memory.md)
- [Q11: a keystroke over long texts was refused](v11-q11-a-keystroke-over-long-texts-was-refused.md)
- [Q12: typos in two texts were refused by small nodes](v11-q12-typos-were-refused-by-small-nodes.md)
- [Q13: A synonym with a spare comma had its index refused](v11-q13-a-spare-comma-refused-an-index.md)
- [R1: A planned restart had long writes applied twice](v11-r1-a-restart-cut-long-writes-off.md)
- [R2: `epochal ready` failed for every node but the seeds](v11-r2-ready-failed-for-every-node-but-the-seeds.md)
- [R3: A draining node passed for serving](v11-r3-a-draining-node-passed-for-serving.md)
- [R4: A SIGTERM during an election stopped everything](v11-r4-a-sigterm-during-an-election-stopped-everything.md)
- [R5: Finishing an upgrade stopped all writes on a half-empty disk](v11-r5-the-reserve-grew-with-the-indexes.md)
- [R7: A rolling restart left the balancer no gateway](v11-r7-a-rolling-restart-left-the-balancer-no-gateway.md)
- [A copy's vacancy was believed](v11-a-copys-vacancy-was-believed.md)
- [R6: A member of 0.9 that moved during an upgrade never returned](v11-r6-an-old-member-that-moved-never-returned.md)
- [R9: A frozen member lost its seat as soon as a lost zone](v11-r9-a-frozen-member-lost-its-seat.md)
- [R16: `epochal found` succeeded, and left no cluster](v11-r16-found-left-no-cluster.md)
- [R17: A copy of 0.9's disks was refused beside an upgraded original](v11-r17-a-copy-of-old-disks-was-refused.md)
- [R18: A node that went back to 0.9 was taken for a copy](v11-r18-a-node-that-went-back-was-taken-for-a-copy.md)
- [An empty gateway with one stale seed did not start while a zone was down](v11-an-empty-gateway-needed-two-right-seeds.md)
- [Six faults in the fixes of vectors (three are open)](v11-t-faults-in-the-fixes-of-vectors.md)
- [Many nested facets pass a node's memory (open)](v11-t-many-nested-facets-pass-memory.md)
- [The shipped balancer refused what a gateway takes](v11-the-balancer-refused-what-a-gateway-takes.md)
- [R8: A merge held up a node's stop, and its next start failed](v11-r8-a-merge-held-up-a-stop.md)
- [R12: A planned restart failed a waiting reader of changes](v11-r12-a-restart-failed-a-waiting-reader.md)
- [R13: A quiet gateway stopped before its balancer had noticed](v11-r13-a-quiet-gateway-stopped-too-soon.md)
- [R14: The balancer gave up before a request's timeout](v11-r14-the-balancer-gave-up-early.md)
- [R15: Behind the balancer, a search outlived its client](v11-r15-the-balancer-kept-a-search.md)
- [A compressed bulk got a 429 for ever](v11-t-a-compressed-bulk-got-a-429-for-ever.md)
- [A get through an alias took the routing of a hidden index](v11-t-a-get-took-a-hidden-indexs-routing.md)
- [A long question with `fuzziness` was refused](v11-t-a-long-question-with-typos-was-refused.md)
- [A planned restart cut off the answer to a large bulk](v11-t-a-restart-cuts-off-a-large-answer.md)
- [A drain cut off a client that was reading steadily](v11-t-a-drain-cut-off-a-steady-reader.md)
- [A steady upload used up its default timeout](v11-t-a-slow-upload-used-up-its-timeout.md)
- [A document that was too large got a 429 for ever](v11-t-an-oversized-document-was-retried-for-ever.md)
- [The chunks of a thousand documents never got cells](v11-t-chunks-of-few-documents-got-no-cells.md)
- [Hibernate Search rejected the index that it had made](v11-t-hibernate-rejected-its-own-index.md)
- [Dates that Java prints were refused, or came back unreadable](v11-t-javas-dates-were-refused.md)
- [Java's client got a 500 for a write by a query after a minute (open)](v11-t-javas-minute-ended-a-write-by-a-query.md)
- [The multi-fields of completions and points read their parent's JSON (open)](v11-t-multi-fields-read-their-parents-json.md)
- [Patterns of `_source` spelt out the keys of a hidden object](v11-t-patterns-spelt-out-hidden-keys.md)
- [A salvage read nothing of a copy whose manifest was damaged](v11-t-salvage-reads-nothing-beside-a-damaged-manifest.md)
- [Hibernate Search could not scroll a hierarchy of entities](v11-t-hibernate-could-not-scroll-a-hierarchy.md)
- [Wagtail could not index a page that boosts its title](v11-t-wagtail-could-not-boost-a-title.md)
- [Costly bulks that were sent side by side got a 429](v11-t-costly-bulks-side-by-side-got-a-429.md)
- [K25: One key could take all points in time](v11-k25-one-key-took-all-points-in-time.md)
- [K54: Each instalment of a costly bulk held up all writes (partly open)](v11-k54-instalments-held-up-all-writes.md)
- [K65: A huge bulk's answer outlasted a short timeout (partly open)](v11-k65-a-huge-bulks-answer-outlasted-its-timeout.md)
- [A bulk of vectors got a 413 once its field had cells](v11-t-a-bulk-of-vectors-got-a-413-once-it-had-cells.md)
- [K37, K82 and K83: three that stay open](v11-k37-k82-k83-stay-open.md)
- [K71: Mixed writes with new fields defeated each other](v11-k71-mixed-writes-with-new-fields-were-refused.md)
- [Two stories had passed by their seed](v11-two-stories-that-passed-by-their-seed.md)
- [V1: a script of vectors read the documents that a key's filter hides](v11-v1-vector-script-read-hidden-documents.md)
- [V1: a key's filter of vectors read nothing of a large index](v11-v1-a-filter-of-vectors-read-nothing-of-a-large-index.md)
- [V1: a costly filter told a key of a hidden document](v11-v1-a-costly-filter-told-of-a-hidden-document.md)
- [V2: listings stayed in cells that no search read](v11-v2-listings-stayed-in-cells-that-no-search-read.md)
- [V3: a new category vanished while it was refiled](v11-v3-new-category-vanished-while-refiled.md)
- [V4: nested vectors were not found after a bulk](v11-v4-nested-vectors-were-lost-after-a-bulk.md)
- [V5: the later pictures of a listing never found it](v11-v5-later-pictures-were-never-found.md)
- [V6: a `hybrid` gave full marks to matches that score 0](v11-v6-hybrid-gave-full-marks-to-zeros.md)
- [V7: a thousand vectors were not compared exactly](v11-v7-thousand-vectors-were-not-compared-exactly.md)
- [V8: inner hits showed a picture that the `knn` had not matched](v11-v8-inner-hits-showed-a-picture-that-did-not-match.md)
- [V9: with two nested levels, the outer inner hits were empty](v11-v9-outer-inner-hits-were-empty.md)
- [V10: a named `knn` ignored the filter of its `hybrid`](v11-v10-named-knn-ignored-its-hybrids-filter.md)
- [V11: `fields` gave only the last nested vector](v11-v11-fields-gave-only-the-last-vector.md)
- [V12: a nested `knn` that was filtered by a `query_string` found nothing](v11-v12-nested-knn-with-a-query-string-found-nothing.md)
- [V13: long vectors were retrained for ever](v11-v13-long-vectors-were-retrained-for-ever.md)
- [V14: listings with very many vectors were never refiled](v11-v14-many-vectors-were-never-refiled.md)
- [V15: a script of vectors froze its gateway](v11-v15-a-vector-script-froze-its-gateway.md)
- [V16: a function of vectors in a script field outlasted its timeout](v11-v16-a-script-field-outlasted-its-timeout.md)
- [V17: a small `hybrid` passed the node's memory](v11-v17-a-small-hybrid-passed-memory.md)
- [V18: a script of vectors failed for a document that was no match](v11-v18-vector-script-failed-for-no-match.md)
- [V19: an exact search was refused above 100,000 matches](v11-v19-an-exact-search-was-refused.md)
- [V20: a script that computes a name was refused](v11-v20-a-computed-name-was-refused.md)
- [V21: stores of vectors could not filter by all of some tags](v11-v21-stores-could-not-filter-by-all-tags.md)
- [V22: `index.knn.space_type` was refused](v11-v22-the-space-of-an-index-was-refused.md)
- [Small faults of vectors and `hybrid`](v11-v-small-faults-of-vectors.md)
- [W1: The retry of a large bulk was cut elsewhere](v11-w1-a-retry-was-cut-elsewhere.md)
- [W2: A write that was given up undid a later one](v11-w2-a-write-that-was-given-up-undid-a-later-one.md)
- [W3: The rest of a costly bulk was left to its client](v11-w3-a-costly-bulk-was-left-to-its-client.md)
- [W4: An exclusion without a wildcard before it was passed over](v11-w4-an-exclusion-was-passed-over.md)
- [W5: A bulk in instalments outlived its index](v11-w5-a-bulk-outlived-its-index.md)
- [W6: A keyed bulk with a hopeless instalment never ended](v11-w6-a-hopeless-instalment-had-no-end.md)
- [W7: The same ids in many indexes made one instalment](v11-w7-recurring-ids-made-one-instalment.md)
- [W8: A page of long documents had one epoch](v11-w8-a-page-of-long-documents-had-one-epoch.md)
- [W9: A member that was behind held up downloads of mappings](v11-w9-a-member-that-was-behind-held-up-downloads.md)
- [W10: A costly script in a bulk got a false conflict](v11-w10-a-costly-script-got-a-false-conflict.md)
- [J2: A switch moved an alias whose filter did not fit](v11-j2-a-switch-moved-an-alias-that-did-not-fit.md)
- [I10: `import --check` passed an alias that no search could use](v11-i10-import-passed-an-alias-that-did-not-fit.md)
- [J3: A `_reindex` into an alias with a routing stopped when that moved](v11-j3-a-reindex-followed-its-alias.md)
- [J4: A resumed task forgot its pause](v11-j4-a-resumed-task-forgot-its-pause.md)
- [J5: `took` left out a task's first page](v11-j5-took-left-out-the-first-page.md)
- [I7: `--dialect php` refused a text that ends in a backslash](v11-i7-phps-text-ended-in-a-backslash.md)
- [Q14: A client that sniffed found no gateway on port 80](v11-q14-sniffing-at-a-default-port.md)
- [S1: Dead rows beside clean lists stayed for good](v11-s1-dead-rows-beside-clean-lists-stayed.md)
- [S2: A sweep's header copied all keywords, and outlived them](v11-s2-a-header-copied-all-keywords.md)
- [A new field's first value was tried by older rules](v11-a-first-value-was-tried-by-older-rules.md)
- [K85: Quepid could not open the explanation of a `function_score`](v11-k85-quepid-could-not-open-a-function-score.md)
- [A test counted on a pin that kept nothing](v11-a-test-counted-on-a-pin-that-kept-nothing.md)
- [The log for an absent peer cost a feed its changes](v11-the-log-for-an-absent-peer-cost-a-feed-its-changes.md)
