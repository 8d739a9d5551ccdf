"""What the floods of costly searches share: the listings, the flood and a bystander."""
import collections, contextlib, statistics, threading
from rig import *

DOCUMENTS, CLIENTS, SECONDS = 40_000, 120, 8
COSTLY = {"size": 0, "query": {"match": {"title": " ".join(f"w{n}" for n in range(37))}}, "aggs": {"a": {"terms": {"field": "serials"}}}}


def fill(c):
    """Writes the listings, and yields whether each step went through."""
    yield until(c.takes_writes, 30)
    for first in range(0, DOCUMENTS, 5000):
        listing = lambda n: {"title": f"w{n % 37}", "serials": list(range(8 * n, 8 * n + 8))}
        lines = [it for n in range(first, first + 5000) for it in ({"index": {"_id": str(n)}}, listing(n))]
        yield until(lambda: c.ask("POST", "/shop/_bulk?timeout=30s&filter_path=errors", lines)[0] == 200, 30)


def look(c, search, via, seconds, summary=statistics.median_high):
    """Sends one search after another. Returns how often each status came, and a summary of their times."""
    end, statuses, times = time.time() + seconds, collections.Counter(), []
    while not times or time.time() < end:
        began = time.time()
        statuses[c.ask("GET", f"{search}&timeout=5s", via=via)[0]] += 1
        times.append(time.time() - began)
        time.sleep(0.02)
    return statuses, summary(times)


@contextlib.contextmanager
def flood(c, next_search):
    """Floods a1 and b1, and counts the statuses."""
    def client(via):
        while not is_over.is_set():
            statuses[c.ask("POST", "/shop/_search?timeout=2s", next_search(), via=via)[0]] += 1
            time.sleep(0.05)

    is_over, statuses = threading.Event(), collections.Counter()
    for number in range(CLIENTS):
        threading.Thread(target=client, args=(("a1", "b1")[number % 2],), daemon=True).start()
    try:
        yield statuses
    finally:
        is_over.set()
