"""Which kind of lists the searches meet: a watch on the groups' files, the conversion after an upgrade, and their judge."""
import bisect, contextlib, math, os, shutil, threading, time
from cluster import until

PLAIN, COVERING = 3, 4   # Formats of segments.
FLUSH_SECONDS = 30       # By then a write is in a segment.
HOLD_SECONDS = 35


def converting(status):
    """The status of version 7's build has no such part."""
    return [each["index"] for each in (status or {}).get("conversion", {}).get("indexes", [])]


def formats_of(node):
    for path in node.segments("group-*"):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            if len(header := file.read(8)) == 8 and header.startswith(b"EPSG"):
                yield int.from_bytes(header[4:], "little")


def watch(director, is_over):
    def look():
        while not is_over():
            since, status = time.monotonic(), director.cluster.status()
            formats = {number for node in list(director.cluster.nodes.values()) if node.process for number in formats_of(node)}
            director.note("lists", since, formats=sorted(formats), converting=converting(status), can_go_back=director.can_go_back)
            time.sleep(1)

    (thread := threading.Thread(target=look, daemon=True)).start()
    return thread


def leave_free(node, wanted):
    with open(f"{node.dir}/filler", "ab") as filler:
        size = max(1, filler.tell() + shutil.disk_usage(node.dir).free - wanted)
        filler.truncate(size)
        os.posix_fallocate(filler.fileno(), 0, size)


def finish_and_convert(director):
    """Left alone, the conversion would be over in seconds. So one short disk holds it up until old and new postings have been
    flushed together. Soon after it is let go, every node is killed."""
    cluster, node = director.cluster, director.cluster.nodes[director.some_zone() + "1"]

    def keep_short():
        status = until(cluster.status, 30)
        own = next(each for each in status["nodes"] if each["name"] == node.name)
        if own["disk"]:
            leave_free(node, own["disk"]["reserve_bytes"] * 7 // 10)
        return own["short_of_space"]

    def still_converting():
        return converting(until(cluster.status, 30))

    director.kill_for_a_while([node], 0.5, lambda: node.take_small_disk(room=1500 << 20))
    director.then("finish-upgrade")
    until(keep_short, 15)
    director.finish_upgrade()
    since = time.monotonic()
    while time.monotonic() < since + HOLD_SECONDS:
        keep_short()
        time.sleep(0.2)
    director.note("held conversion", since, node=node.name, **until(cluster.status, 30)["conversion"])
    os.remove(f"{node.dir}/filler")
    until(lambda: "shop" not in still_converting(), 30, pause=0.05)
    director.pause(1)
    director.say(f"still converting: {still_converting()}")
    director.then("kill-all while converting", at_once=True)
    director.kill_for_a_while(list(cluster.nodes.values()), 1, node.leave_small_disk)
    director.then("conversion")
    director.await_conversion()


def kinds_met(history):
    """A function from a read to the checks that count its kind of lists. Only fresh searches of `archive` are told apart."""
    looks = history.of("lists")
    times = [look["t1"] for look in looks]
    converted_at = max((look["t1"] for look in looks if look["can_go_back"] or "archive" in look["converting"]), default=min(times, default=math.inf))
    kinds = {"exact-search: plain lists": lambda look: history.begins_at_version_7 and look["can_go_back"] and PLAIN in look["formats"],
             "exact-search: unconverted lists": lambda look: "archive" in look["converting"] and {PLAIN, COVERING} <= set(look["formats"]),
             "exact-search: covering lists": lambda look: look["t0"] > converted_at + FLUSH_SECONDS and COVERING in look["formats"]}

    def met(call):
        at = bisect.bisect(times, call["t0"])
        is_told = call.get("indexes") == ["archive"] and 0 < at < len(looks) and not call["answer"]["stale"]
        return [check for check, holds in kinds.items() if is_told and holds(looks[at - 1]) and holds(looks[at])]
    return met


def judge_lists(history, verdicts):
    for look in history.of("lists"):
        if history.begins_at_version_7 and look["can_go_back"] and look["formats"]:
            verdicts.judge("old-format-kept", look, look["formats"] != [PLAIN] and f"there are segments of formats {look['formats']}")
    for entry in history.of("held conversion"):
        waits = {"index": "archive", "percent": 0} in entry["indexes"] and entry["node"] in (entry["obstacle"] or "")
        verdicts.judge("conversion", entry, not waits and f"{entry['node']} is short of space, and the status has {entry['indexes']} and [{entry['obstacle']}]")
    for entry in history.of("conversion"):
        verdicts.judge("conversion", entry, entry["left"] and f"after {entry['t1'] - entry['t0']:.0f} s, {entry['left']} are left")
