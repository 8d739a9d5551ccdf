#!/usr/bin/env python3
"""A few phrases with a slop stop every search on their nodes until their timeouts end, though the cores are idle.

Promise: docs/overload.md, by which cheap searches get past expensive ones.

Cause: a pass matches several shares of a phrase's candidates side by side, and each share that pauses asks the scheduler
for a slot (crates/replica/src/group/steps.rs, `resume`). The pass keeps that of a share which has finished while the
others wait for theirs. Once all of a node's slots are held like that, none is ever given back.

Its nodes have one worker each, and so only two slots. CONTROL=1 sends the searches one at a time.
"""
import random, re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from rig import *

WORDS = ["very"] * 2 + [f"w{number}" for number in range(60)]
SEARCH = {"query": {"match_phrase": {"text": {"query": "very very", "slop": 1}}}, "size": 0, "track_total_hits": True}


def body(c):
    c.kill(*c.nodes())
    for config in Path(c.dir).glob("config/*.toml"):
        config.write_text(re.sub(r"threads = \d+", "threads = 1", config.read_text()))
    c.start(*c.nodes())
    assert until(c.takes_writes, 30)
    rng = random.Random(1)
    c.must("PUT", "/shop", {"mappings": {"properties": {"text": {"type": "text"}}}})
    for _ in range(16):
        texts = [" ".join(rng.choices(WORDS, k=60)) for _ in range(1000)]
        c.must("POST", "/shop/_bulk?timeout=60s", [line for text in texts for line in ({"index": {}}, {"text": text})])

    # Each takes some tens of milliseconds. To be refused at once for an overload is no defect.
    with ThreadPoolExecutor(1 if os.environ.get("CONTROL") else 12) as clients:
        for _ in range(20):
            answers = list(clients.map(lambda _: c.ask("POST", "/shop/_search?timeout=15s", SEARCH), range(12)))
            say(sum(status == 200 for status, _ in answers), "were answered")
            if stuck := [answer for _, answer in answers if "[timeout]" in str(answer)]:
                return f"{len(stuck)} searches stood until their timeout: {stuck[0]}"


Cluster(17100).attack(body)
