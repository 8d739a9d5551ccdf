#!/usr/bin/env python3
"""Beside one bulk of just under 10 MB, another client's write waits for over a second.

Promised (SECURITY.md; docs/overload.md): no request holds up other clients' writes for long.
Cause: such a bulk is granted as much for its first epoch as in 0.10, since what that applied in one epoch must still have one.
It judges an optimised build, as three nodes on six quiet cores.
Control: a bulk of a thousand such documents.
"""
from bystanders import *


def attack(cluster):
    text = {"type": "text"}
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"t": {**text, "fields": {f"f{n}": text for n in range(7)}}}}})

    def longest_wait(count):
        titles = (" ".join(f"{(4 * n + it) * 2654435761 % 16 ** 8:x}" for it in range(4)) for n in range(count))
        body = "".join(f'{{"index":{{}}}}\n{{"t":"{title}"}}\n' for title in titles).encode()
        with writer(cluster) as other:
            assert cluster.ask("POST", "/shop/_bulk?timeout=120s&filter_path=errors", body, timeout=130)[0] == 200
        return other.longest

    assert longest_wait(1000) < 1, "the control failed"
    seconds = longest_wait(130_000)
    return seconds > 1 and f"another client's write waited for {seconds:.1f} s"


use_few_cores(6)
Guarded(19340, memory="8G", kill_mb=8192).attack(attack)
