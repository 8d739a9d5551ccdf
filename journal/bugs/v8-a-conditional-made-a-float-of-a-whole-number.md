# `?:` made a float of a whole number

The comparison of generated updates with OpenSearch found this. With a `long` and a `float`, `def x = flag ? n : f` stored 9007199000000000 for 9007199254740993.
The other way round, `(flag ? text.length() : 0.5) / 8` divided whole numbers where Painless divides doubles.

## The cause

Epochal promoted both branches to one type, as Java does. Painless does so only where no type is expected of the whole. A variable, a `return`, an element of a list and a parameter of a known method all expect one, even if it is `def`.
The parser also knew no method's or function's result, so it did not promote those.

## The fix

`script/parser/types.rs` tells what Painless knows of an expression's type, and takes the promotion back where a type is expected. A script is now compiled by the rules of its epoch, so version 8 keeps its old trees and prices.

The test is `a_script_stores_what_opensearch_does_or_fails`. During an upgrade a script can be in the cache twice, within the same limit.
