# K50: A search was refused that the third replica had time for

**Found by** reading the routes, after runs at 400 million listings had searches refused beside a frozen leader, and an independent test of overloads had seen some refused just after a cut healed.

**The causes.** Each has a step refused by an overloaded replica, while another would have taken it.

- While a member of the coordinator was silent, the replica in its zone was asked last, in case the whole zone was cut off. That held however busy the other was, and for each new try. So a frozen leader took its zone's term nodes out of reach.
- A refused step went on only to a replica that was in no doubt. One that a hedge had outrun in the last 300 ms was in doubt, and so was one whose ping was on its way. On busy machines that is often so.
- If a second copy was refused while the first replica was being pinged, the first copy was cancelled.
- A replica that had long been dead ranked before one that was only being pinged, since its lateness had faded to nothing.

**The fix** is one rule, in `routes/routes.rs`. A step is refused only once each replica has refused it, has refused another in the last 20 ms, is behind, or has been silent for 200 ms. One that has been silent for so long ranks last.
A silent member's zone is passed over only for a replica that is spare.

**The tests** are in `testing/sim/tests/spare_replicas.rs`.

**What it costs.** In an overload, a refusal takes up to two more calls. In the first 200 ms of a freeze, it also waits for the frozen replica.

**What is left.** Two replicas still have two thirds of the capacity of three, as `nor_do_busier_ones` shows. No routing changes that.
