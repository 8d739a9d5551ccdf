# R7: An old template was read by the new rules of analysis

An independent test of upgrades put a template with the pattern `(?i)ä` at version 7, and created an index by a request after the upgrade. It no longer found "Äpfel" by "aepfel", while one that a write created did.

## The cause

A write takes the template's parsed schema, but `PUT /{index}` merges the template's text with its own, and parsed that by the cluster's newest rules.

## The fix

The text comes with the rules of the template's analyzers. An index has one set of rules, so they also hold for analyzers that the request adds, as they did before the upgrade.

The test is `a_template_keeps_its_rules_through_an_upgrade_until_it_is_put_again`. The fix costs nothing.
