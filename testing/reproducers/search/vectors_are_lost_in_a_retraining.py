#!/usr/bin/env python3
"""Vectors drift, so that their codebook is retrained all the time, while nodes fail, come and go. No bug is known to be behind this.

Promised (docs/vectors.md): a vector is found as soon as it is acknowledged, and a sold one never. Scores are exact, and so is the choice among at
most 1,024. Every gateway gives the same answer at one epoch, and a point in time keeps it. Retraining changes no `_version` or `_seq_no`, and a limited key's
filter comes first. A vector is its own nearest neighbour, which stands here for being found. At the end the index is copied by a snapshot and by a reindex.

SEED chooses the load, and DURATION its seconds.
"""
import collections
import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from flags_and_keys import Keyed
from rig import os, say, signal, tempfile, time, until

SEED, SECONDS, SIZE, DIMENSION = int(os.environ.get("SEED", "1")), int(os.environ.get("DURATION", "90")), 60_000, 40
FLEETING, FOLDER = (0, 429, 503, 504), tempfile.TemporaryDirectory()
Listing = collections.namedtuple("Listing", "look seller version seq_no")


class Trial:
    def __init__(self, cluster):
        self.cluster, self.draw, self.listings, self.recent, self.pins = cluster, random.Random(SEED), {}, [], []
        self.centres = [self.anywhere() for _ in range(40)]
        self.writing, self.is_over, self.judged, self.wrong = threading.Lock(), False, collections.Counter(), []

    def anywhere(self):
        return [self.draw.randrange(-200, 200) for _ in range(DIMENSION)]

    def insist(self, *request, **options):
        status, answer = until(lambda: (it := self.cluster.ask(*request, via=random.choice(["a1", "b1", "c1"]), **options))[0] not in FLEETING and it, 120)
        assert status == 200 and not answer.get("errors"), (request[:2], str(answer)[:600])
        return answer

    def expect(self, check, holds, about):
        self.judged[check] += 1
        if not holds:
            self.wrong.append(check)
            if self.wrong.count(check) < 4:
                say(f"{check}: {about!s:.400}")

    def write(self, keys):
        draw, lines, changes = self.draw, [], {}
        for key in map(str, keys):
            old, kind = self.listings.get(key), draw.random()
            look = [(value + draw.randint(-60, 60)) / 8 for value in draw.choice(self.centres)]
            # A condition fails if a retraining has touched the listing.
            about = {"_id": key} | ({"if_seq_no": old.seq_no, "if_primary_term": 1} if old else {})
            if old and kind < 0.1:
                lines, changes[key] = [*lines, {"delete": about}], None
            elif old and kind < 0.3:
                changes[key] = old.look, draw.randrange(40)
                lines += [{"update": about}, {"doc": {"seller": changes[key][1]}, "detect_noop": False}]
            else:
                changes[key] = look, draw.randrange(40)
                lines += [{"index": about}, {"look": look, "seller": changes[key][1]}]
        with self.writing:
            answer = self.insist("POST", "/shop/_bulk?timeout=20s", lines, headers={"Idempotency-Key": os.urandom(8).hex()})
            for item, (key, change) in zip(answer["items"], changes.items()):
                result, = item.values()
                self.recent = [*self.recent[-300:], (change or self.listings[key])[0]]
                self.listings.pop(key, None)
                if change:
                    self.listings[key] = Listing(*change, result["_version"], result["_seq_no"])

    def keep_writing(self):
        while not self.is_over:
            self.write(self.draw.sample(range(SIZE), 800))
            if self.draw.random() < 0.5:
                self.centres[self.draw.randrange(len(self.centres))] = self.anywhere()
            time.sleep(0.2)

    def search(self, draw, listings, index="shop", pin=None):
        """Judges one search by those listings, and gives it with its hits."""
        own = listings[draw.choice(list(listings))] if draw.random() < 0.7 else None
        look, k, key = own.look if own else draw.choice(self.recent), draw.choice([1, 10, 100]), draw.choice([None, None, "even"])
        seller = own.seller if own else 3
        low, high = draw.choice([(0, 40), (0, 40), (seller, seller + 1), (seller - 4, seller + 4)])
        allowed = {name: it for name, it in listings.items() if low <= it.seller < high and not (key and it.seller % 2)}
        nearest = {"vector": look, "k": k} | ({"filter": {"range": {"seller": {"gte": low, "lt": high}}}} if high - low < 40 else {})
        body = {"query": {"knn": {"look": nearest}}, "size": k, "version": True, "seq_no_primary_term": True, "_source": ["look"]} | ({"pit": {"id": pin}} if pin else {})
        hits = self.insist("POST", "/_search?timeout=20s" if pin else f"/{index}/_search?timeout=20s", body, key=key)["hits"]["hits"]
        self.expect("k distinct hits", len({hit["_id"] for hit in hits}) == len(hits) == min(k, len(allowed)), (len(hits), k, len(allowed)))
        for hit in hits:
            it = allowed.get(hit["_id"])
            self.expect("live and exact", it and hit["_source"]["look"] == it.look and math.isclose(hit["_score"], 1 / (1 + math.dist(look, it.look) ** 2), rel_tol=1e-5), hit)
            self.expect("same version", index != "shop" or not it or (hit["_version"], hit["_seq_no"]) == it[2:], (hit, it))
        if own and not (key and own.seller % 2):
            self.expect(f"its own neighbour in {index}", hits and hits[0]["_score"] == 1, (k, low, high, key, pin, own[1:]))
        if len(allowed) <= 1024:
            best = sorted(math.dist(look, it.look) for it in allowed.values())[:k]
            self.expect("exact among few", all(math.isclose(hit["_score"], 1 / (1 + far ** 2), rel_tol=1e-5) for hit, far in zip(hits, best)), (k, len(allowed)))
        return body, key, hits

    def keep_searching(self):
        draw = random.Random(SEED + 1)
        while not self.is_over:
            with self.writing:
                for _ in range(4):
                    self.search(draw, self.listings)
                if draw.random() < 0.05 and (opened := self.cluster.ask("POST", "/shop/_search/point_in_time?keep_alive=10m"))[0] == 200:
                    self.pins.append((opened[1]["pit_id"], dict(self.listings), []))
            for pin, _, _ in self.pins[1:-3]:
                self.cluster.ask("DELETE", "/_search/point_in_time", {"pit_id": [pin]})
            del self.pins[1:-3]
            for pin, listings, earlier in self.pins:
                earlier.append(self.search(draw, listings, pin=pin))
                body, key, hits = draw.choice(earlier[:10])
                self.expect("a pin keeps its answer", self.insist("POST", "/_search?timeout=20s", body, key=key)["hits"]["hits"] == hits, body)
            time.sleep(0.1)

    def strike(self, name):
        cluster, nodes = self.cluster, list(self.cluster.nodes())
        say(name, self.insist("GET", "/shop/_codebooks")["fields"])
        victims = nodes if name == "kill-all" else [random.choice(nodes)]
        if name == "grow":
            assert cluster.command(*(["remove", *nodes[3:]] if nodes[3:] else ["add", "--nodes", "6"]), timeout=400).returncode == 0
        elif name == "freeze":
            cluster.signal(victims[0], signal.SIGSTOP)
            time.sleep(8)
            cluster.signal(victims[0], signal.SIGCONT)
        else:
            cluster.kill(*victims)
            if name == "wipe":
                cluster.wipe(victims[0])
            cluster.start(*victims)
        assert until(cluster.is_green, 120)
        time.sleep(5)

    def play(self):
        fields = {"look": {"type": "knn_vector", "dimension": DIMENSION}, "seller": {"type": "integer"}}
        self.insist("PUT", "/shop", {"mappings": {"properties": fields}})
        self.cluster.add_key("even", filter={"terms": {"seller": list(range(0, 40, 2))}})
        for first in range(0, SIZE // 3, 1000):
            self.write(range(first, first + 1000))
        self.expect("the codebook is hidden", self.cluster.ask("GET", "/shop/_codebooks", key="even")[0] == 403, "from a key with a filter")
        with ThreadPoolExecutor(2) as pool:
            clients, end, deck = [pool.submit(self.keep_writing), pool.submit(self.keep_searching)], time.time() + SECONDS, []
            try:
                while time.time() < end and not any(client.done() for client in clients):
                    deck = deck or random.Random(SEED).sample(["kill", "kill-all", "wipe", "freeze", "grow", "grow"], 6)
                    self.strike(deck.pop())
            finally:
                self.is_over = True
        for client in clients:
            client.result()
        self.insist("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault"}})
        self.insist("PUT", "/_snapshot/vault/last?wait_for_completion=true&timeout=2m")
        self.insist("POST", "/_snapshot/vault/last/_restore?wait_for_completion=true&timeout=2m", {"indices": "shop", "rename_pattern": "shop", "rename_replacement": "restored"})
        self.insist("PUT", "/copy", {"mappings": {"properties": fields}})
        self.insist("POST", "/_reindex?timeout=2m", {"source": {"index": "shop"}, "dest": {"index": "copy"}})
        for index in ["shop", "restored", "copy"] * 60:
            self.search(self.draw, self.listings, index)
        for index in "shop", "restored", "copy":
            def state(index=index):
                return self.insist("GET", f"/{index}/_codebooks")["fields"]["look"]
            self.expect("the backlog ends", until(lambda: state()["backlog"] == 0 and state()["vectors"] == len(self.listings), 90), state())
        say(f"judged {dict(self.judged)}")
        panics = [line for name in self.cluster.nodes() for line in self.cluster.log(name).splitlines() if "panicked" in line]
        return panics and panics[0] or self.wrong and dict(collections.Counter(self.wrong))


Keyed(12600, "--memory", "1G", "--snapshot-folder", FOLDER.name).attack(lambda cluster: Trial(cluster).play())
