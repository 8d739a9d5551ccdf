# Q14: A client that sniffed found no gateway on port 80

**How it showed.** In an independent test of clients, opensearch-py said that it had no viable hosts.

**The cause.** Clients leave a default port out of `Host`, which was compared and published as it came.

**The fix.** The port is added where it is known: by the gateway's own address, or by a proxy's `X-Forwarded-Proto`. Without either the name stays bare, since a wrong port would break the clients that work with it.

**The test.** `sniffing_at_a_default_port_finds_no_gateway.py` and `a_default_port_is_added_where_it_is_known`.

**What it cost.** Nothing.
