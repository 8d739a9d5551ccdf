# Hibernate Search could not scroll a hierarchy of entities

**How it showed.** In an independent test of clients, `scroll()` got a 400 for an entity with two indexed subclasses, if the search had a predicate or a sort.

**The cause.** A scroll of several indexes went through one after another, and so refused any order.

**The fix.** From cluster version 11, such a scroll's id has a place in each index. A page is an ordinary search of several indexes, in which each begins at its own place, and only the places of the hits that are taken move.
One place for all would keep the id short, but the indexes may have different types for a key, and ties between them need a rule of their own.

**The tests.** `a_scroll_of_several_indexes_gives_the_hits_of_one_search_in_their_order`, and `hibernate_cannot_scroll_a_hierarchy_of_entities.py`, which sends Hibernate's requests.

**What it cost.** Each page reads a page of every index, and has the limits of such a search. The id grows by some 50 bytes for each index. `_doc` beside other keys is still refused, as the manual said before.
