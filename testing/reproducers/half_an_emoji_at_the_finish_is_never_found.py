#!/usr/bin/env python3
"""A document with half an emoji that is on its way as the upgrade is finished gets a 201, and is never found by its new fields.

Promised (23, 27): a search that begins after an acknowledgement sees that write, and a new field is mapped by its first document.
Cause: `Discovery::read_with_leave` (crates/source/src/dynamic.rs) maps nothing of a document that version 6 would refuse, and leaves the
refusal to its partition. That goes by the version of the epoch, takes the document, and passes over the fields that nobody has mapped.
There is no fault: clients only write while the operator finishes. CONTROL=1 sends whole emoji.
"""
import itertools, threading
from rig import *

WRITERS = 24
TITLE = "nice \U0001f600" if os.environ.get("CONTROL") else "nice \ud83d"


def body(c):
    del os.environ["EPOCHAL_MAX_VERSION"]
    assert c.command("restart").returncode == 0
    c.must("PUT", "/shop", {"mappings": {"properties": {"title": {"type": "text"}}}})
    taken, done = [], threading.Event()

    def write(writer):
        for n in itertools.takewhile(lambda _: not done.is_set(), range(400)):
            field = f"brand{writer}_{sum(it.startswith(f'brand{writer}_') for it in taken) % 20}"
            if c.ask("PUT", f"/shop/_doc/{field}", {"title": TITLE, field: "acme"}, via=("a1", "b1", "c1")[writer % 3])[0] == 201:
                taken.append(field)

    writers = [threading.Thread(target=write, args=(writer,)) for writer in range(WRITERS)]
    [writer.start() for writer in writers]
    time.sleep(0.3)
    is_finished = until(lambda: c.ask("POST", "/_epochal/upgrade/finish")[0] == 200, 30)
    time.sleep(0.5)
    done.set()
    [writer.join() for writer in writers]
    assert is_finished and taken
    missed = [field for field in taken if c.must("GET", f"/shop/_count?q={field}:acme")["count"] != 1]
    return missed and f"of {len(taken)} acknowledged documents, {len(missed)} are not found by their new field, such as {missed[0]}"


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(26200, "--memory", "1G").attack(body)
