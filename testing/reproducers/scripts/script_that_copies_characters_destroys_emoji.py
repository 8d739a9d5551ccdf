#!/usr/bin/env python3
"""A script that copies a text character by character replaces each emoji, and each rare Chinese character, with two U+FFFD.

Promised: `charAt` and `StringBuilder` work as in Java (promise 235, docs/scripts.md).

What happens: scripts have no regular expressions, so a loop over `charAt` is the way to strip characters from a text.
OpenSearch joins the two halves of a surrogate pair again. Here the update answers 200, and the character is lost.

Cause: `print_scalar` (crates/script/src/strings.rs) turns each `char` into UTF-8 by itself, with `from_utf16_lossy`.

A refusal is accepted. The control has a text without such characters.
"""
from writes_and_tasks import *

LOOP = "String t = ctx._source.title; for (int i = 0; i < t.length(); i++) { char c = t.charAt(i); if (c != (char) '*') "
BUILDER = "def out = new StringBuilder(); " + LOOP + "{ out.append(c) } } ctx._source.title = out.toString()"
STRING = "String out = ''; " + LOOP + "{ out += c } } ctx._source.title = out"
CONTROLS = [({"title": "*Café* table"}, script, {"title": "Café table"}) for script in (BUILDER, STRING)]
CASES = [({"title": "*Gift* \U0001F381"}, BUILDER, {"title": "Gift \U0001F381"}),
         ({"title": "*\U00020BB7野家*"}, STRING, {"title": "\U00020BB7野家"})]

Cluster(12100, "--memory", "1G").attack(lambda cluster: compare(cluster, CONTROLS, CASES))
