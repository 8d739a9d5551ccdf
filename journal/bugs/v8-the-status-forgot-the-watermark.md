# The status gave a watermark of 0

An independent test of recovery saw the status answer so, in a cluster that had taken many writes.

It gave the highest watermark that any member told it just then. None may answer, and one that has restarted has forgotten its own.

It now also goes by the highest that the gateway has confirmed. A gateway that has never had a majority went on saying 0, and gave the cluster version of an empty roster, 5, so that `restore` told the operator to finish an upgrade.
Both are now null until they are known, and `epochal status` prints "unknown". An error would not do, since the status must answer when all else is down.

The tests are `the_status_keeps_its_watermark_while_no_member_remembers_one` and `a_gateway_that_has_never_had_a_majority_makes_up_no_watermark_or_version`.
The cost is that a program which reads the status must expect those nulls. The `epochal status` of earlier releases does not, and fails against such a gateway.
