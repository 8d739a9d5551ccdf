# K35: a proxy's name needed `--insecure`

The manual advised `--insecure` for reaching a loopback server through a proxy, and admitted that a web page could then reach it by DNS rebinding.

## The cause

The check of `Host` could only be turned off as a whole.

## The fix

`--allow-host` adds names to the check, and turns it on under `--insecure` and `--insecure-http` too. Without it those two still take any name, since their clients would otherwise be locked out by an upgrade.

## The default was still unsafe

An option is no fix, so the check is now always on where there are no keys. To lock out as few as can be, such a gateway also takes its own names, and those under `.internal`, `.svc` and `.cluster.local`,
which public DNS cannot give to a web page. `--allow-host` takes patterns, so `*` is the old behaviour. Checking only requests that look like a browser's was rejected: a page that has rebound its name may set its own `User-Agent`.

That costs a step in the upgrade, for those who reach an insecure gateway by a public name. Its test is `an_insecure_gateway_takes_no_public_name_unless_it_is_told_to`, which failed first.

The test of the flag is `the_name_of_a_proxy_can_be_allowed_and_then_no_other_is`.
