#!/usr/bin/env python3
"""A node that is rebuilt while writes take all that the others can do was suspected never to catch up. It needs four cores.

Promised (docs/guarantees.md): a node that comes back with an empty disk catches up by itself.
Each node has one core, and clients send bulks as fast as they are acknowledged. Nothing slows them for a replica that is behind.
"""
from hand_started import *

CORES = sorted(os.sched_getaffinity(0))


class OneCoreEach(HandStarted):
    def start(self, *names, flags=()):
        for name in names:
            os.sched_setaffinity(0, [CORES["abc".index(name[0])]])
            super().start(name, flags=flags)
        os.sched_setaffinity(0, CORES[3:])


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"text": {"type": "text"}}}})
    dice, statuses = random.Random(1), collections.Counter()
    texts = [" ".join(dice.choices(WORDS, k=100)) for _ in range(500)]

    def load():
        while True:
            lines = [it for text in texts for it in ({"index": {"_id": str(dice.randrange(10**5))}}, {"text": text})]
            statuses[c.ask("POST", "/shop/_bulk?filter_path=errors", lines, via=dice.choice(["a1", "b1"]))[0]] += 1

    for _ in range(8):
        threading.Thread(target=load, daemon=True).start()
    time.sleep(20)
    c.kill("c1")
    c.wipe("c1")
    c.start("c1")
    began = time.time()
    time.sleep(2)
    serves = until(c.is_green, 90)
    say(f"after {time.time() - began:.0f} s: {c.states()}; the bulks got {dict(statuses)}")
    return not serves and "the rebuilt node has not caught up in 90 s"


OneCoreEach({name: ALL_ROLES for name in ("a1", "b1", "c1")}, memory="2G").attack(body)
