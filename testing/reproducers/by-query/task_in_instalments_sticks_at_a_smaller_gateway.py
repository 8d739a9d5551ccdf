#!/usr/bin/env python3
"""A write by a query of long documents stands still, half done, once its gateway has stopped and one with less memory has taken it over.

Promised (156, 211; docs/api/tasks.md): a task goes on to its end at another gateway.
Trigger: 1,000 documents of 40 KB, gateways of 4G and 1G, and a plain SIGTERM of the larger while the task runs.
Cause: a page was written in many batches with no bookmark between them, and a gateway that could not afford that page could never repeat them.
Control: all gateways have 4G. (SIZES=1G,1G,1G is another.)
"""
from ops_common import *

COUNT = 1000


class Sized(Nodes):
    def start(self, *names, flags=()):
        for name in names:
            words = f"node --name {name} --zone {name[0]} --roles {self.roles[name]} --listen {self.address(name)} --seeds {self.seeds()}"
            words += f" --memory {self.sizes[name]} --threads 2 --http {self.url(name).split('//')[1]}"
            with open(f"{self.dir}/logs/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([self.binary, *words.split(), "--dir", self.data(name), *flags], stderr=log)


def play(sizes):
    with Sized() as c:
        c.sizes = dict(zip(THREE, sizes.split(",")))
        c.up()
        c.must("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"n": {"type": "long"}}}})
        for first in range(0, COUNT, 50):
            c.must("POST", "/shop/_bulk?timeout=60s", [it for id in range(first, first + 50) for it in ({"index": {"_id": str(id)}}, {"n": 0, "pad": "x" * 40000})])
        edited = lambda: c.must("POST", "/shop/_count?timeout=30s", {"query": {"term": {"n": 1}}})["count"]
        task = c.must("POST", "/shop/_update_by_query?wait_for_completion=false", {"script": {"source": "ctx._source.n += 1"}}, via="b1")["task"]
        assert until(edited, 30, 0.005)
        c.stop("b1")
        state = lambda: c.must("GET", f"/_tasks/{task}?timeout=30s")
        until(lambda: state()["completed"], 45)
        say(sizes, edited(), "are edited:", json.dumps(state()))
        if (before := edited()) == COUNT and "error" not in state():
            return None
        c.start("b1")
        until(lambda: state()["completed"], float(os.environ.get("LINGER", 30)))
        say("with b1 back", edited(), "are edited:", json.dumps(state()))
        return f"{before} of {COUNT} were edited after 45 s, and {edited()} once the large gateway was back"


def body():
    assert not (wrong := play(os.environ.get("SIZES", "4G,4G,4G"))), f"the control failed: {wrong}"
    return play("1G,4G,1G")


judge(body)
