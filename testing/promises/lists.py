"""Whether the searches meet covering lists: a watch on the groups' files."""
import bisect, contextlib, math, threading, time

COVERING = 4             # A format of segments.
FLUSH_SECONDS = 30       # By then a write is in a segment.


def formats_of(node):
    for path in node.segments("group-*"):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            if len(header := file.read(8)) == 8 and header.startswith(b"EPSG"):
                yield int.from_bytes(header[4:], "little")


def watch(director, is_over):
    def look():
        while not is_over():
            since = time.monotonic()
            formats = {number for node in list(director.cluster.nodes.values()) if node.process for number in formats_of(node)}
            director.note("lists", since, formats=sorted(formats))
            time.sleep(1)

    (thread := threading.Thread(target=look, daemon=True)).start()
    return thread


def kinds_met(history):
    """A function from a read to the checks that count its kind of lists. Only fresh searches of `archive` are told apart."""
    looks = history.of("lists")
    times = [look["t1"] for look in looks]
    flushed_at = min(times, default=math.inf) + FLUSH_SECONDS

    def met(call):
        at = bisect.bisect(times, call["t0"])
        is_told = call.get("indexes") == ["archive"] and 0 < at < len(looks) and not call["answer"]["stale"]
        is_covering = is_told and all(look["t0"] > flushed_at and COVERING in look["formats"] for look in looks[at - 1:at + 1])
        return ["exact-search: covering lists"] * bool(is_covering)
    return met
