#!/usr/bin/env python3
"""After an upgrade, `epochal restore --repository` refuses a snapshot of bb576157 because "the cluster has another template", although nobody has changed it.

Promised (214, 215): what worked keeps working, and what was stored opens. snapshots.md: such a template takes what the snapshot lacks "from its namesake in the cluster".

Cause: `first_replaced` (763c160b, crates/snapshots/src/restore/global_state.rs) compares the JSON that the old build saved with that which the new one would save, which has the filters of aliases too.

Control: CONTROL=1 gives the alias no filter. PREVIOUS is the program of bb576157.
"""
from backed_cluster import *
from mixed_builds import *


def body():
    with cluster_of(previous(), 14000, kind=Backed) as c:
        alias = {} if os.environ.get("CONTROL") else {"filter": {"term": {"seller": "ann"}}}
        template = {"mappings": {"properties": {"seller": {"type": "keyword"}, "at": {"type": "geo_point"}}}, "aliases": {"ann": alias}}
        c.must("PUT", "/_index_template/shops", {"index_patterns": ["shop*"], "template": template})
        c.must("PUT", "/_scripts/sell", {"script": {"lang": "painless", "source": "ctx._source.stock -= 1"}})
        c.load("shop", {"1": {"seller": "ann"}})
        c.repository("vault")
        assert c.snapshot("vault", "monday")[0] == 200
        step_through_the_last_release(c)
        finish(c)
        c.must("DELETE", "/shop")
        restore = lambda: c.cli("restore", "--repository", "vault", "--snapshot", "monday", "--dir", c.dir)
        if (done := restore()).returncode:
            c.must("DELETE", "/_index_template/shops")
            say("after deleting it, as advised:", restore().returncode, c.ask("GET", "/_index_template/shops")[1])
            return done.stderr.strip()


judge(body)
