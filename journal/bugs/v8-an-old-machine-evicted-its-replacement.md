# A machine that was replaced under its own DNS name evicted its replacement

An independent test of recovery booted the old machine again. It registered, though nobody could call it, and the new one counted as no replica until it was restarted.

## The cause

The roster knew a replaced machine only by its address, which both had. And a process that had been superseded never tried again.

## The fix

From cluster version 9, a process that would end another's incarnation first has the members call its address (`coordinator/client/namesakes.rs`). It waits while a registered process answers there, and with an empty
directory until it answers there itself. A member of the coordinator likewise claims no seat while its peers find another process taking part at its address.

The old machine still gets in with its own disk while the new one is frozen or cut off. So a process that was superseded at its own address now registers again once that leads to it.

Refusing every directory that had been replaced would have been simpler. But a disk that is put back after an empty one has run must be taken. Making every restart wait for a call would hold it up for as long as a name server is stale.

The tests are `a_replaced_machine_that_boots_again_leaves_its_address_to_its_successor` and `old_machine_evicts_a_replacement_of_its_dns_name.py`. A restart takes one more call, or 250 ms more while a member is silent.
