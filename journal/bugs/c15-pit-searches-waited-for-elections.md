# C15: searches under a point in time waited out an election

**How it showed.** With the leader frozen, a search under an idle pit got a 503 after its 250 ms, while the same search without it was answered
(`testing/reproducers/consensus/pit_search_waits_for_election.py`).

**The cause.** An answer promises that the pit lasts another keep-alive, and only the leader could record that.

**The fix.** If the leader has not answered in 30 ms, the gateway leaves the renewal with a majority of the members, each of which has the next leader
record it (`coordinator/server/renewals.rs`). To renew in the background from the gateway would have broken the promise whenever that gateway died or was cut off.

**The test.** `a_search_under_an_idle_pin_needs_no_leader_and_renews_it_though_its_gateway_dies`.

**What it cost.** A new request, `HoldRenewal`, from cluster version 7 on.

## Attacked

**Found: an acknowledged renewal was lost.** The leader died, a search renewed an idle pit, and the power failed before the election. The pit then expired early, though it must last
across restarts. A member now syncs what it holds to the file `renewals` before it says yes, and strikes it out once a leader has recorded it. That adds a file from version 7 on, and a sync to such a search.
The test is `a_renewal_that_the_members_hold_outlasts_a_power_cut`, which failed first.

By reading, no held renewal lets a pit be answered on the minority side, since the search first needs a fresh view, nor from collected versions, which each replica refuses by itself.

The file's saving, loading and striking out were read again, not run: nothing was found.

## A pit that is about to expire

**How it showed.** A search under a pit with under 2.5 s of its `keep_alive` left still waited out an election.

**The cause.** The members would not hold its renewal, since a leader that is only slow could have expired the pit before it heard of that.

**The fix.** A pit that passes its deadline is at first only *overdue*. A member whose log says so holds no new renewal of it. The leader closes it once a majority of the members
have that log and hold none (`ConfirmExpiry`). One of those is among any majority that promised a renewal, so every promised renewal is in the log by then. A member that has restarted holds nothing until it has
replayed its log, and confirms nothing until it has read its file.

**The tests.** `a_search_under_a_pin_that_is_about_to_expire_needs_no_leader` was the expected failure. `a_slow_leader_expires_no_pin_whose_renewal_the_other_members_hold` uses 150 pits
around their expiry, and fails if the leader does not wait for the confirmations. `a_pin_expires_in_time_while_a_member_is_down` guards the other side.

**What it cost.** A new request and a field in each seal, from version 7 on. A pit lasts up to a quarter of a second longer, and its expiry takes one more empty epoch in an idle cluster.

## Attacked again

**Found: busy clients could keep every pit from expiring.** A member confirmed an expiry only at a moment when it held no renewal of any overdue pit, and a closed one counts as such. With a leader 15 ms away,
clients that open, search and close pits left it no such moment, and an abandoned pit outlived its `keep_alive` for as long as they went on. A member now waits only for the renewals that were overdue when it was asked.
No more can be added to those. `a_pin_expires_in_time_while_others_are_used_and_closed_under_a_slow_leader` failed first. It cost nothing.

By reading, no way was found for a pit to expire though a majority had taken its renewal.
