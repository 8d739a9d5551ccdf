# A get through an alias took the routing of a hidden index

**Who found it.** An independent test of clients and limited keys.

**How it showed.** A limited key wrote a document through an alias of two indexes, and its get of that got a 404.

**The cause.** For the key the alias has one index, but the routing was that of the first entry of its name in the whole catalog.

**The fix.** The entry must be of the index that is read.

**The test.** `get_by_an_alias_takes_the_routing_of_a_hidden_index.py`.

**What it cost.** Nothing.
