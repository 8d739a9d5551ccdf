#!/usr/bin/env python3
"""A document of over 16 MB that has a new field gets a 429 and "send it again" for ever, on an idle cluster. So do all later items of its id.
A shipper that retries a 429 without end, as Logstash does, never gets past it. With an `Idempotency-Key` it gets a false 409, which connectors take for "stored already".

Promised (146, 216, 12): an item that could never fit gets a 400; each request that sends refused items again gets further; a 409 means another version.
Trigger: one huge event as the first of its kind in an index, such as the day's new one; or a patch with a new field that takes a document over 16 MB.
Cause: `foresee` takes the document for one that will fail, and so maps nothing (`check_size`, edits/src/foresight.rs:49). The write is then guarded (gateway/src/write/trial.rs),
and its partition checks the guard (edits/src/edit.rs:392) before the size, so it is `Overtaken` at every try.
Control: the same document once its field is mapped. It gets a 400, and the next item of its id is applied.
"""
from rig import *

HUGE = {"message": "x" * 17_000_000}


def body(c):
    def ship(index):
        """Sends again what has got a 429, and gives the last statuses."""
        items = [[{"index": {"_id": "1"}}, HUGE], [{"index": {"_id": "1"}}, {"level": "warn"}]]
        for _ in range(8):
            status, answer = c.ask("POST", f"/{index}/_bulk?timeout=1m", [line for item in items for line in item])
            assert status == 200, answer
            statuses = [item["index"]["status"] for item in answer["items"]]
            if not (items := [item for item, it in zip(items, statuses) if it == 429]):
                break
            time.sleep(0.5)
        return statuses

    def put(index):
        return c.ask("PUT", f"/{index}/_doc/2?timeout=1m", HUGE, headers={"Idempotency-Key": index})[0]

    c.must("PUT", "/control/_doc/0", {"message": "small"})
    assert (ship("control"), put("control")) == ([400, 201], 400), "the control failed"
    statuses, keyed = ship("logs"), put("logs")
    return (429 in statuses or keyed != 400) and f"the items' last statuses are {statuses}, and a keyed write gets a {keyed}"


Cluster(12650).attack(body)
