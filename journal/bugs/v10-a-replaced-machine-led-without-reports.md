# A replaced machine led without any reports

Seed 6000001022 was the one failure among the first 2,000 of [the new range](../testing/replaced-machines.md): "a call was not served, with only nodes {5} out of action".

a1 still had a connection to the replaced c1, while the address led everybody else to its successor. The replaced machine got its seat back, and was elected with a1's vote.
It may not seal before a majority of every set has reported to it, and the reports went to the successor. So all writes stood still, though two zones were sound.

## The cause

`step_down_if_unreachable` is there for just such a leader. But its task ended once the member first had a watermark, on the assumption that only a restart takes that away. Since tenures, getting a seat back does too.

## The fix

The task runs for as long as the process, and looks every 600 ms.

The test is `writes_go_on_though_a_replaced_machine_gets_its_seat_back_and_is_elected`. Its first draft passed on the old code, since the survivor always stood for election first. So the survivor's disk is now full while the replaced machine recovers.
