# K35: a proxy's name needed `--insecure`

The manual advised `--insecure` for reaching a loopback server through a proxy, and admitted that a web page could then reach it by DNS rebinding.

## The cause

The check of `Host` could only be turned off as a whole.

## The fix

`--allow-host` adds names to the check, and turns it on under `--insecure` and `--insecure-http` too. Without it those two still take any name, since their clients would otherwise be locked out by an upgrade.

The test is `the_name_of_a_proxy_can_be_allowed_and_then_no_other_is`. The fix costs nothing.
