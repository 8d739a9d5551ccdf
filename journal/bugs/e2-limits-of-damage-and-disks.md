# E2: the other known limits of damage and disks

Each is held against the README and `docs/api.md`. Those promise that a write survives the loss of any one replica's disk, that requests succeed with any one replica of a set
out of action, and that damaged bytes are never served. The evidence is the reasoning here and the tests that it names.

**Damage that nothing reads is found only by the scrub.** No promise says when damage is found. Whatever reads it first notices, be that a search, a merge or a peer's copy, so it is never
served and never spreads (`a_read_is_right_or_refused_even_if_the_bytes_were_sound_a_moment_ago`, `a_damaged_lender_is_told_and_the_other_peer_is_copied`). A slow scrub only leaves more
time for a second replica to be damaged, and even then both are mended (`two_replicas_that_are_damaged_in_different_files_are_mended_from_the_third`).

**The reserve can be overrun.** Floods of bulks did break a promise, as did writes that filled one disk while a peer was down, and [both are fixed](c3-floods-of-bulks-overran-the-reserve.md). Another program can fill any disk, which no node can
prevent. On two nodes of a set that is two replicas out of action, which costs time, and no answer or write.

**Two members lose state, and one disk is an older copy.** That is two lost disks. A write that was only on those is nowhere, and if no other node has seen its epoch, all that is left
is exactly what a cluster without that write would have. So it can be neither kept nor noticed. If some node has seen it, the cluster stops:
see [A17](a17-a-rolled-back-coordinator-was-silent.md), and [E15](e15-nameless-directories-and-epochs-sealed-again.md) for the one case in which it may not.

**Bad memory.** [Memtables and caches](a16-a-bit-in-a-memtable-spread.md) and [derived documents](e2-a-replica-served-what-it-alone-had-derived.md) were bugs, and are fixed.
What is left is a flip after the last check, or in the check itself, which no program can exclude.

**Two replicas keep differing while the third is down.** One of the two is wrong, so two of three are out of action. Nothing tells which, and to go on with either could acknowledge a wrong
document. Waiting is the only safe course.

**All three replicas are damaged.** That is beyond any promise. Nothing is deleted (`with_both_peers_damaged_nobody_deletes_anything`), and [`salvage`](a18-three-damaged-replicas-saved-nothing.md) keeps what any copy has.
