# M9 and K20: an alias lost its routing

An independent test of imports copied an index whose alias had a `routing`. Through the alias, gets then missed and deletes did nothing. The manual also admitted that `_routing` was never required.

## The cause

The routing of an alias was dropped because a routing places nothing. But a document that has one is reached only by requests that repeat it.

## The fix

From cluster version 9, an alias keeps its routings, and a mapping keeps `_routing.required`. One function decides the routing of a get or a write. The alias's routing is part of a write's target, so the coordinator turns away a batch that went by an older one.
A restore, a live reindex and a write by a query need no routing, since their documents may be from before one was required.

The tests are in `api/routing.rs`. A request by an alias with a routing has its list of writes copied once, without their documents.
