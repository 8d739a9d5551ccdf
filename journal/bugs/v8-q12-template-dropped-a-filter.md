# Q12: A search template dropped a filter

An independent test of clients put a filter in `{{#woods.size}}`, and got every document.

## The cause

OpenSearch lets a name call a Java method. Here only `size` was known, and only in variables. All else counted as missing.

## The fix

Variables and sections look names up in one way, which knows the common methods of lists and strings, and refuses the others by name. As in Java's Mustache, a size of 0 is true.

The test is `a_template_obeys_or_refuses_the_members_of_lists_and_strings`.

## The cost

A missing name is looked for twice.
