# A client that had stopped waiting for a `100 Continue` lost its refusal

An independent test of clients sent a bulk with `Expect` to a paused gateway, and after a second its body. It got a broken pipe in place of the 503: `testing/reproducers/clients/expect_continue_loses_its_refusal.py`.

## The cause

The rest of a refused body was read only if the gateway had asked for it. To close a socket with unread bytes resets it.

## The fix

It is always read. Such a refusal also says `Connection: close`, since a client that did wait sends no body, and its next request would be taken for one.

The test is `a_client_that_does_not_wait_for_a_100_continue_can_send_its_body_and_then_read_its_refusal`. The connection may now linger for 10 s.
