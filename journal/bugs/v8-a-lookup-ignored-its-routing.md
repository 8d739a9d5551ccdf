# A lookup ignored its routing

A review of the fix of M9 saw that a lookup of `terms` read a document that a get with the same routing would miss or be refused. `more_like_this` had the same mistake.

## The cause

Both dropped the option, and read by the id alone.

## The fix

Both read through one function, which has the rules of a get: the routing of an alias, a required routing, and that of the document. OpenSearch 3.9 answers `routing_missing_exception` to both.

The test is `a_query_finds_the_document_that_it_names_just_as_a_get_would`.

## The cost

A lookup with another routing than its document's no longer finds it. At first [one without a routing did not either](v9-a-lookup-without-a-routing-found-nothing.md).
