# Q5: `track_scores` reordered ties

An independent test of search plans sorted twenty listings of one price with `track_scores`. They came by score, so writes to other documents moved them, and two pages showed the same ten.

## The cause

The engine gives a hit only its sort values. So the score was a hidden key, and it came before the key that breaks ties.

## The fix

The score is the very last key, after one that leaves no ties. That holds for pages, scrolls, `collapse`, `top_hits` and the inner hits of nested objects, and for a sort whose only field is not mapped.
A second search for the scores of the page would have cost a round more.

A scroll's id holds the values of the keys in their order, and an older gateway may read it. So scrolls of epochs before cluster version 9 keep the old order. They have one epoch, and miss nothing.

The test is `tracking_scores_changes_no_order`. The fix costs nothing.
