# Two members split the vote, and writes stood for a second more

**How it showed.** Under the check of promises' `slow-leader`, both other members gave the leader up within 3 ms of each other, and elected one only 1.1 s later. Writes with a `timeout` of 2 s timed out.

**The cause.** Members campaign 75 ms apart, counted from when each last listened to the leader. But each stops listening to a slow leader at a moment of its own, which can cancel that order. Their requests for pre-votes then cross, each grants the other's,
and both become candidates. A candidate waits three times as long, in case the vote that it needs is being synced. A network with 80 ms of delay does the same after any loss of a leader.

| Option | Verdict |
| --- | --- |
| A candidate that sees the other's request waits only the usual time | Not built. It would still lose 350 ms and a term. |
| The later seat goes back to being a follower | Not built. A rival that hears nothing could keep interrupting it. |
| The later seat does without its rival's pre-vote, in that round | Chosen. It can still win by the third member's, and nothing new is sent. |

A split needs equal logs, so only an equal request counts as a rival's. If the later seat runs release 0.9, the vote can split as before.

**The tests.** `the_followers_of_a_slow_leader_do_not_split_the_vote` and `followers_that_campaign_at_once_do_not_split_the_vote` allow a second. Before, their worst seeds took 1.19 s and 1.73 s. That the run on real processes met this very cause is inferred from its timing, since the logs show no votes.
