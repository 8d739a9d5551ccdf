# R13: A gateway that could not call out stopped all repartitioning

An independent test of recovery dropped the connections that the first gateway made, and let in those of others. A repartitioning stood still until that node was killed.

## The cause

Gateways left that work to any earlier one that answered and had not failed. One that reaches no majority answers that it is catching up, and can propose nothing.

## The fix

A gateway that is found catching up three times in a row, which takes ten seconds, gives way to any that serves (`gateway/heat/election.rs`). It applies that rule to itself too, so that two do not go on side by side.
A new field in a node's health would have told the two cases apart, but only from cluster version 9.

The test is `another_gateway_goes_on_if_the_first_answers_but_cannot_reach_the_coordinator`. The cost is that the samples of hot terms begin anew twice if the first gateway's node takes long to catch up.
