#!/usr/bin/env python3
"""Small edits miss their limit while several streams of ordinary bulks fill another index.

Promised (docs/performance.md): 99% of the edits are acknowledged within 250 ms.
Writes share one order, so an edit waits for every bulk that was sealed before it. CONTROL=1 sends no bulks, and holds.
"""
from bystanders import *
from hand_started import *


def body(c):
    c.must("PUT", "/feed", {"mappings": {"properties": {"text": {"type": "text"}}}})
    dice = random.Random(1)
    bulk = "".join('{"index":{}}\n' + json.dumps({"text": " ".join(dice.choices(WORDS, k=50))}) + "\n" for _ in range(10_000))

    def stream():
        while True:
            c.ask("POST", "/feed/_bulk?filter_path=errors&timeout=60s", bulk)

    for _ in range(0 if os.environ.get("CONTROL") else 8):
        threading.Thread(target=stream, daemon=True).start()
    with writer(c) as edits:
        time.sleep(20)
    say(f"edits: {edits}")
    late = sum(seconds > 0.25 for _, seconds in edits.seen)
    return late > len(edits.seen) / 100 and f"{late} of {len(edits.seen)} edits took over 250 ms"


use_few_cores(4)
HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}, memory="2G").attack(body)
