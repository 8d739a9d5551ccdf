#!/usr/bin/env python3
"""Twenty rolling restarts behind the shipped balancer, under edits, searches, long bulks, tasks and a reader of the feed. It needs `haproxy`.

Promised (docs/changing-a-cluster.md, Restarting): "Stop a node with SIGTERM, so that it drains. Behind a load balancer, no request then fails", and
"go on to the next only when `epochal nodes wait NAME` has returned".
Each client keeps its connection, and sends no request again. Every write is one that would show if it were applied twice.
ROUNDS sets another number of restarts. It passes, and is kept as a check.
"""
import collections
import threading

from clients_common import *

ROUNDS = int(os.environ.get("ROUNDS", 20))
ADD_ONE = {"script": {"source": "ctx._source.n += 1"}}
BULK = [line for n in range(3000) for line in ({"index": {}}, {"text": f"oak table {n} " * 20})]
STOCK = 200


class Client:
    """Any answer but a success is noted in `failures`."""

    def __init__(self, c, failures):
        self.link = http.client.HTTPSConnection("127.0.0.1", c.port + 20, timeout=120, context=c.tls)
        self.headers, self.failures = {"Authorization": f"Bearer {c.admin}", "Content-Type": "application/json"}, failures

    def send(self, method, path, body=None):
        text = "".join(json.dumps(line) + "\n" for line in body) if isinstance(body, list) else body and json.dumps(body)
        try:
            self.link.request(method, path, text, self.headers)
            reply = self.link.getresponse()
            status, answer = reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            self.link.close()
            status, answer = 0, repr(error).encode()
        if status in (200, 201) and b'"errors":true' not in answer:
            return json.loads(answer)
        reason = answer[max(answer.find(b'"error":'), 0):][:300]
        self.failures.append(f"{method} {path[:40]}: {status} {reason}")
        say(self.failures[-1])


def body(c):
    failures, done, is_over, fed = [], collections.Counter(), threading.Event(), collections.Counter()

    def edit(client):
        if client.send("POST", "/counter/_update/1", ADD_ONE):
            done["edits"] += 1

    def order(client):
        if client.send("POST", "/orders/_doc", {"n": 1}):
            done["orders"] += 1

    def search(client):
        acknowledged = done["orders"]
        found = client.send("POST", "/orders/_search", {"size": 1, "track_total_hits": True})
        if found and found["hits"]["total"]["value"] < acknowledged:
            failures.append(f"a search found {found['hits']['total']} of {acknowledged}")
        done["searches"] += 1

    def load(client):
        if client.send("POST", "/listings/_bulk", BULK):
            done["listings"] += len(BULK) // 2

    def run_a_task(client):
        begun = client.send("POST", "/stock/_update_by_query?wait_for_completion=false&scroll_size=20&requests_per_second=20", ADD_ONE)
        while begun and not (client.send("GET", f"/_tasks/{begun['task']}") or {}).get("completed"):
            time.sleep(0.5)
        done["tasks"] += bool(begun)

    cursor = [""]

    def follow(client, wait="30s"):
        if page := client.send("GET", f"/orders/_changes?wait={wait}{cursor[0]}"):
            fed.update(change["_id"] for change in page["changes"])
            cursor[0] = f"&after={page['cursor']}"

    def repeat(step, pause):
        client = Client(c, failures)
        while not is_over.wait(pause):
            step(client)

    def restart(name):
        pid = c.pid(name)
        c.signal(name, signal.SIGTERM)
        assert until(lambda: not thread_states(pid), 60, 0.02), f"{name} did not stop"
        start_with(c, name)
        waited = c.cli("nodes", "wait", name, "--url", c.nodes()["b1" if name == "a1" else "a1"]["url"])
        assert waited.returncode == 0, waited.stderr

    c.must("PUT", "/counter/_doc/1", {"n": 0})
    c.must("PUT", "/orders", {"settings": {"index.changes": "after"}})
    c.must("PUT", "/listings")
    c.must("POST", "/stock/_bulk", [line for _ in range(STOCK) for line in ({"index": {}}, {"n": 0})])
    steps = [(edit, 0.02), (order, 0.02), (search, 0.02), (load, 2), (run_a_task, 0.1), (follow, 0.02)]
    with c.balancer():
        work = [in_background(repeat, *step) for step in steps]
        try:
            for _ in range(ROUNDS):
                for name in c.nodes():
                    restart(name)
                say(dict(done))
        finally:
            is_over.set()
        [it.result() for it in work]
        follow(Client(c, failures), "1s")

    wanted = {
        "edits": c.must("GET", "/counter/_doc/1")["_source"]["n"],
        "orders": c.must("GET", "/orders/_count")["count"],
        "listings": c.must("GET", "/listings/_count")["count"],
    }
    failures += [f"{done[kind]} {kind} were acknowledged, and {count} applied" for kind, count in wanted.items() if not 0 < done[kind] == count]
    if c.must("GET", f"/stock/_count?q=n:{done['tasks']}")["count"] != STOCK:
        failures.append(f"{done['tasks']} tasks did not each edit every document once")
    if (len(fed), fed.total()) != (wanted["orders"],) * 2:
        failures.append(f"the feed gave {fed.total()} changes of {len(fed)} orders, of {wanted['orders']}")
    return failures and f"{len(failures)} failures, such as {failures[:3]}"


Balanced(26060, "--memory", "1G").attack(body)
