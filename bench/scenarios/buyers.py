#!/usr/bin/env python3
"""Many buyers of one item, each sale by a script. Prints the sales a second, and fails if the stock does not add up.

    buyers.py URL[,URL...] [--buyers 32] [--stock 3000] [--keyed]

With `--keyed`, each sale has an `Idempotency-Key` and is sent again until it is answered, so nodes may be killed meanwhile.
OpenSearch has no such keys, and is given `retry_on_conflict`.
"""
import argparse, http.client, itertools, json, multiprocessing, sys, time, urllib.parse, uuid

SELL = {"script": {"source": "if (ctx._source.stock < params.n) { ctx.op = 'none' } else { ctx._source.stock -= params.n }", "params": {"n": 1}}}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("urls")
parser.add_argument("--buyers", type=int, default=32)
parser.add_argument("--stock", type=int, default=3000)
parser.add_argument("--keyed", action="store_true")
options = parser.parse_args()
hosts = [urllib.parse.urlparse(url).netloc for url in options.urls.split(",")]


class Client:
    def __init__(self, first):
        self.hosts, self.connection, self.retries = itertools.islice(itertools.cycle(hosts), first, None), None, 0

    def send(self, method, path, body=None):
        headers = {"content-type": "application/json", **({"Idempotency-Key": uuid.uuid4().hex} if options.keyed and method == "POST" else {})}
        while True:
            try:
                self.connection = self.connection or http.client.HTTPConnection(next(self.hosts))
                self.connection.request(method, path, body and json.dumps(body).encode(), headers)
                reply = self.connection.getresponse()
                answer = json.loads(reply.read())
                if reply.status < 429 or not options.keyed:
                    return answer
            except (OSError, http.client.HTTPException):
                if not options.keyed:
                    raise
            self.connection, self.retries = None, self.retries + 1
            time.sleep(0.05)


def buy(number):
    client, times = Client(number), []
    while True:
        began = time.monotonic()
        answer = client.send("POST", "/buyers/_update/1?retry_on_conflict=1000", SELL)
        if answer["result"] == "noop":
            return times, client.retries
        times.append(time.monotonic() - began)


owner = Client(0)
owner.send("PUT", "/buyers", {"settings": {"number_of_replicas": 2}})
owner.send("PUT", "/buyers/_doc/1", {"title": "Oak table", "stock": options.stock})
# Threads would share one interpreter, which can send only about 2,300 requests a second.
with multiprocessing.get_context("fork").Pool(options.buyers) as pool:
    began = time.monotonic()
    results = pool.map(buy, range(options.buyers), chunksize=1)
    seconds = time.monotonic() - began
times = sorted(it for times, _ in results for it in times)
left = owner.send("GET", "/buyers/_doc/1")["_source"]["stock"]
print(f"{len(times) / seconds:.0f} sales/s, p50 {1000 * times[len(times) // 2]:.0f} ms, p99 {1000 * times[len(times) * 99 // 100]:.0f} ms; "
      f"{len(times)} sold of {options.stock}, {left} left, {sum(retries for _, retries in results)} retries")
sys.exit((len(times), left) != (options.stock, 0))
