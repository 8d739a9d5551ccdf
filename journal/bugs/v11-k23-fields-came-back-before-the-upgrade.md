# K23: excluded fields came back until an upgrade was finished

This was a known issue. At cluster version 9, any reader got what a mapping leaves out of `_source` by `fields`, scripts, highlights and lookups. The rule went by the epoch's version, so that gateways of two releases gave one answer.

It now holds at every version. The cost is that a gateway of 0.9 answers such a search otherwise while it still runs. The test is `what_is_left_out_stays_out_before_an_upgrade_is_finished`.
