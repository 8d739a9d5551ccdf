#!/usr/bin/env python3
"""The false clock of the fault table's row `clocks` does not reach the clock by which a node tells `now`. Needs `cc`.

The cause: `clock.c` replaces a function of the C library, which `Host::wall_clock` went around.
"""
import struct
from rig import *

DAY = 86_400


class Skewed(Cluster):
    def up(self):
        source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../faults/src/clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{self.dir}/clock.so", source, "-ldl"], check=True)
        with open(f"{self.dir}/offset", "wb") as offset:
            offset.write(struct.pack("q", DAY))
        os.environ.update(LD_PRELOAD=f"{self.dir}/clock.so", CLOCK_OFFSET=f"{self.dir}/offset")
        super().up()


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop/_doc/1", {"at": "2024-01-01"})
    answer = c.must("POST", "/shop/_search", {"aggs": {"until": {"date_range": {"field": "at", "ranges": [{"to": "now"}]}}}})
    ahead = answer["aggregations"]["until"]["buckets"][0]["to"] / 1000 - time.time()
    return abs(ahead - DAY) > 600 and f"its `now` is {ahead:.0f} s ahead, and not a day"


Skewed(24700, "--memory", "1G").attack(body)
