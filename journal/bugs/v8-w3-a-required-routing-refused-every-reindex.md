# W3: A required routing refused every reindex

An independent test of [the fix for M9](v8-m9-an-alias-lost-its-routing.md) copied routed documents into an index that requires a routing, and got a 400. No release had this bug.

## The cause

A copy finds its destination by aiming a delete without an id, which is never sent. That had no routing.

## The fix

That delete needs none, and each document is judged by its own.

The test is `a_copy_into_an_index_that_requires_a_routing_takes_just_the_documents_that_have_one`. The fix costs nothing.
