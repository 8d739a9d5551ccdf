# Q14: The split of a hot term changed completions

An independent test of hot terms got other suggestions for one prefix after a split, though nobody had written their documents.

## The cause

Equal weights and equal texts went by the inner seq, which a reissue renews.

## The fix

Both go by `_seq_no`, as the ties of searches do.

The test is `a_reissue_changes_no_completion`.

## The cost

There is none.
