#!/usr/bin/env python3
"""A client deletes a document that `import --from` has brought. The copy then says that it lost one, and gives the index no aliases.

Promised (140, switching.md): it exits with 1 for a document that it did not load, and what a client writes meanwhile stays.
Cause: the final count cannot tell a deletion from a loss.
CONTROL=1 replaces the document instead.
"""
import write_during_a_copy_is_never_found as source
from rig import *
from write_during_a_copy_is_never_found import is_halfway, may_go_on, serve

# More than a bulk, so that some arrive before the second page.
source.PAGE = 6000


def body(c):
    assert until(c.takes_writes, 30)
    command = [c.binary, "import", "--from", serve(c) + "/shop", "--dir", c.dir]
    copy = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    try:
        assert is_halfway.wait(30) and until(lambda: c.ask("GET", "/shop/_doc/0")[0] == 200, 30)
        method, document = ("PUT", {"price": 1}) if os.environ.get("CONTROL") else ("DELETE", None)
        c.must(method, "/shop/_doc/0?timeout=20s", document)
        may_go_on.set()
        complaint = copy.communicate(timeout=60)[1]
    finally:
        copy.kill()
    assert c.must("GET", "/shop/_count?timeout=20s")["count"] >= 2 * source.PAGE - 1, complaint
    return copy.returncode and f"every document arrived, and yet: {' '.join(complaint.split())}"


Cluster(25500, "--memory", "1G").attack(body)
