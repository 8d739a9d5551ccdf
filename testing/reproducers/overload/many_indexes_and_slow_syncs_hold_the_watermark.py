#!/usr/bin/env python3
"""With many indexes and slow syncs, all writes stand for seconds, and some time out. It needs a C compiler.

Promised (API.md): with every node up, a write succeeds within its `timeout`.
Each sync takes SYNC_MS longer. Bulks keep writing to all of INDEXES indexes, so that every flush has a segment for each, while another client writes one document after another.
Cause: a flush syncs two files for each index, one after another, and an epoch that finds no room waits for a whole flush.
Control (CONTROL=1): the files of segments are synced at the usual speed, and all others as slowly.
"""
from hand_started import *

INDEXES, SYNC_MS, SECONDS = (int(os.environ.get(*it)) for it in [("INDEXES", 300), ("SYNC_MS", 20), ("SECONDS_OF_LOAD", 90)])
SLOW_SYNCS = f"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {{
    char link[40], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    int is_of_a_segment = readlink(link, path, sizeof path - 1) > 0 && (strstr(path, ".rows") || strstr(path, ".terms"));
    if (!(is_of_a_segment && {int("CONTROL" in os.environ)})) usleep({SYNC_MS * 1000});
    return syscall(call, file);
}}
int fsync(int file) {{ return slowly(SYS_fsync, file); }}
int fdatasync(int file) {{ return slowly(SYS_fdatasync, file); }}
"""


class Slow(HandStarted):
    def start(self, *names, flags=()):
        if not os.path.exists(library := f"{self.dir}/slow.so"):
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNCS, text=True, check=True)
        super().start(*names, flags=flags, env={**os.environ, "LD_PRELOAD": library})


def body(c):
    for index in range(INDEXES):
        c.must("PUT", f"/shop-{index}", {"mappings": {"properties": {"text": {"type": "text"}}}})
    end, dice, statuses, times = time.time() + SECONDS, random.Random(1), collections.Counter(), []

    def load():
        while time.time() < end:
            lines = [it for index in range(INDEXES) for it in ({"index": {"_index": f"shop-{index}"}}, {"text": " ".join(dice.choices(WORDS, k=30))})]
            statuses[c.ask("POST", "/_bulk?filter_path=errors", lines, via="b1")[0]] += 1
            time.sleep(0.5)

    threading.Thread(target=load, daemon=True).start()
    while (began := time.time()) < end:
        statuses[c.ask("PUT", "/shop-0/_doc/1", {"text": "lamp"})[0]] += 1
        times.append(time.time() - began)
    say(f"statuses {dict(statuses)}; the median write took {sorted(times)[len(times) // 2]:.2f} s, and the slowest {max(times):.2f} s")
    return max(times) > 2 and f"a write took {max(times):.1f} s"


Slow({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)
