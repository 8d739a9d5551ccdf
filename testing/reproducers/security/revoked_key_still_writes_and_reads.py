#!/usr/bin/env python3
"""A key that has been revoked can go on writing and reading for up to an hour, with requests that it makes up afterwards.

Before the revocation, its holder sends only the heads of a `_bulk` and an `_msearch`, with `timeout=1h` and chunked bodies. The admin deletes
the key, and that is acknowledged. A new document is written. Only then does the holder choose and send the bodies. The search returns the new
document, and the bulk deletes it. One key may hold thousands of such connections at each gateway. Replacing a key by a narrower one is
passed over in the same way.

Promise 177 (docs/security.md, of `DELETE /_epochal/keys/NAME`: "no gateway takes it once this is acknowledged").

Cause: `Server::answer` in crates/http/src/server.rs identifies the key in `let_in`, then waits for the body for as long as the client's own
`timeout`, and never looks at the key again.

The controls show that the same requests work with a key that has not been revoked, and that a whole new request with the revoked key gets a 401.
Any refusal or a closed connection is accepted.
"""
from bystanders import *


def begin(cluster, path):
    link = cluster.connect("b1")
    link.putrequest("POST", path + "?timeout=1h")
    link.putheader("Authorization", "Bearer " + cluster.keys["feed"])
    link.putheader("Transfer-Encoding", "chunked")
    link.endheaders()
    return link


def finish(link, lines):
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    try:
        link.send(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
        reply = link.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, b""


def attempt(cluster, revokes):
    cluster.add_key("feed", {"right": "write", "indexes": ["listings"]})
    search, bulk = begin(cluster, "/_msearch"), begin(cluster, "/_bulk")
    time.sleep(1)
    if revokes:
        cluster.must("DELETE", "/_epochal/keys/feed")
        assert cluster.ask("GET", "/listings/_search", via="b1", key="feed")[0] == 401
        time.sleep(int(os.environ.get("SECONDS_AFTER", 15)))
    cluster.must("PUT", "/listings/_doc/later", {"note": "written afterwards"})
    read = finish(search, [{"index": "listings"}, {}])
    written = finish(bulk, [{"delete": {"_index": "listings", "_id": "later"}}])
    outcome = b"written afterwards" in read[1], cluster.ask("GET", "/listings/_doc/later")[0] == 404
    say(f"revoked: {revokes}; statuses {read[0]} and {written[0]}; saw the document: {outcome[0]}; deleted it: {outcome[1]}")
    return outcome


def attack(cluster):
    assert all(attempt(cluster, False))
    saw, deleted = attempt(cluster, True)
    if saw or deleted:
        return f"long after its revocation was acknowledged, a key read a later document ({saw}) and deleted it ({deleted})"


Guarded(17100, keys=True).attack(attack)
