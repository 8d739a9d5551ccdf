# M5: A large retry in a socket was applied twice

**Who found it.** An independent test of connections.

**How it showed.** A keyed bulk of 500 KB was sent again in time, to a gateway that was then frozen until the key had expired:
`testing/reproducers/writes/large_retry_in_a_socket_is_applied_twice.py`. A retry that was pipelined behind a slow request looked new as well.

**The cause.** A request was dated by the kernel's time of the socket's last byte. What a full socket cannot take waits in the sender's kernel.

**The fix.** Bytes are dated by the last time before them that the gateway saw their socket empty, or the listener before the connection was
accepted. Once a socket has been left full for four seconds, its date stands until the client pauses. Dating a request by its head was
weighed and dropped: it refuses every keyed upload that takes over 15 seconds, and misses a head that itself waits in the sender's kernel.

**The test.** `a_keyed_write_that_was_held_up_in_its_senders_socket_for_longer_than_a_keys_slack_is_not_applied`.

**What it cost.** One more system call for each read, and one each second for an idle connection. That was not measured. After a pause of over
15 seconds, every keyed write that waited for the gateway gets a 503, even a late one. A connection that was left full is closed after a keyed request.
