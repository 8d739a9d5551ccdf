# E30: a forged chain of certificates kept a thread busy

**How it showed.** The attack on [E12](e12-a-slow-clock-and-an-old-pit.md) left a handshake that took 0.8 s, with no secret at all. It can be made worse. Twelve forged certificates of one name, with 400 empty extensions
each, fit in a handshake with 47 KB, and took the verifier 6 s in a debug build on a busy machine.

**The cause.** The verifier tries the intermediate certificates in every order, for up to 200,000 steps, and at each step it parses all of them anew. Its budget counts the steps, and not the parsing.

**The fix.** It is given only the first three, or as many as the node's own chain has, if that is more. That is at most 15 steps, and the same chain is refused in 0.5 ms. It goes for callers and for nodes that are called.
Clients on the HTTPS port are asked for no certificate.

**The test.** `a_knot_of_forged_certificates_is_not_searched`, in `platform`, which failed first: the verifier had used up its steps.

**What it cost.** A node refuses a peer whose chain needs over three intermediates, and more than its own. `epochal secrets` makes none.

## Attacked

Three real nodes were given chains of one, three and five intermediates that `openssl` had made, with the authority's own certificate at the end. They met and served each time.
