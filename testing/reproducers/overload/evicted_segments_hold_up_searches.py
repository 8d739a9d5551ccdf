#!/usr/bin/env python3
"""Searches are slow, or get a 429, while the segments do not stay in memory. It needs root, and a $TMPDIR on a disk.

Promised (docs/performance.md): 99% of the searches are answered within 50 ms.
A search faults its pages in on a worker, for which the others wait. The script stands in for a machine that is short of memory,
by having the kernel evict its own nodes' mapped files. CONTROL=1 evicts nothing, and holds.
"""
import ctypes
from concurrent.futures import ThreadPoolExecutor
from hand_started import *

PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
RATE, SECONDS = 100, 15


def evict(c, name):
    with open(f"/proc/{c.pid(name)}/maps") as maps:
        spans = [[int(it, 16) for it in line.split()[0].split("-")] for line in maps if c.data(name) in line]
    process = os.pidfd_open(c.pid(name))
    advise = lambda start, end: ctypes.CDLL(None).syscall(PROCESS_MADVISE, process, (ctypes.c_size_t * 2)(start, end - start), 1, MADV_PAGEOUT, 0)
    advised = sum(advise(*span) > 0 for span in spans)
    os.close(process)
    return advised


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"text": {"type": "text"}, "price": {"type": "long"}}}})
    dice = random.Random(1)
    for _ in range(100):
        listings = [{"text": " ".join(dice.choices(WORDS, k=100)), "price": dice.randrange(10**6)} for _ in range(1000)]
        c.must("POST", "/shop/_bulk?timeout=60s", [line for it in listings for line in ({"index": {}}, it)])
    # What the memtables hold is flushed when it is 20 s old.
    time.sleep(30)

    def search(number):
        due = began + number / RATE
        time.sleep(max(0, due - time.time()))
        query = {"query": {"match": {"text": " ".join(dice.choices(WORDS, k=3))}}, "sort": ["price"], "size": 24}
        return c.ask("POST", "/shop/_search", query)[0] != 200 or time.time() - due > 0.05

    began, advised = time.time(), 0
    with ThreadPoolExecutor(100) as pool:
        misses = pool.map(search, range(RATE * SECONDS))
        while time.time() < began + SECONDS and not os.environ.get("CONTROL"):
            advised += sum(evict(c, name) for name in c.nodes())
            assert advised, "the kernel evicts nothing"
            time.sleep(1)
        missed = sum(misses)
    say(f"{missed} of {RATE * SECONDS} searches failed or took over 50 ms")
    return missed > RATE * SECONDS / 100 and "over 1% of the searches missed their limit"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}, memory="2G").attack(body)
