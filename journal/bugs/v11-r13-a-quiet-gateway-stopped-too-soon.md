# R13: A quiet gateway stopped before its balancer had noticed

**How it showed.** In an independent review with real processes, restarts failed searches under light traffic, behind HAProxy with its default checks.

**The cause.** One second without a request was taken for proof that the balancer had noticed.

**The fix.** The notice also lasts until each address that probes has seen three checks fail, within the 15 s. One that has been silent for two of its intervals is not waited for. A single count for all would end too soon beside two balancers.

**The tests.** `the_notice_lasts_until_each_balancer_has_seen_three_checks_fail` and `quiet_gateway_stops_before_its_balancer_has_noticed.py`.

**What it cost.** A restart takes up to 12 s longer behind a balancer that checks slowly. Balancers that share an address count as one.
