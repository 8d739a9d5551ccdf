#!/usr/bin/env python3
"""A search template silently drops a section such as `{{#woods.size}}`, and with it the filter inside.

`{{woods.size}}` is understood as a variable, but as a section it counts as missing. So the search answers with every
document. Likewise `{{wood.toLowerCase}}`, which OpenSearch's Mustache obeys, becomes an empty string and finds nothing.
OpenSearch 3.9 finds the one listing of oak with both.

Promises: inline search templates answer as in OpenSearch (200); nothing is silently ignored (43).

Cause: in `crates/dsl/src/mustache.rs`, `Writer::write` knows `.size` only for `Part::Variable`, and `Writer::find` gives
null for any member of a list or a string that it does not know.

Control: the same filter under `{{#woods.0}}`. A 400 passes.
"""
from rig import *
from import_sources import *


def faults(cluster, clause):
    source = '{"query": {"bool": {"filter": [ %s ] } } }' % clause
    status, answer = cluster.ask("POST", "/shop/_search/template", {"source": source, "params": {"woods": ["oak"], "wood": "Oak"}})
    assert status in (200, 400), answer
    return [] if status == 400 or ids(answer) == ["oak"] else [f"{clause} finds {sorted(ids(answer))}"]


def body(cluster):
    fill(cluster, "shop", {"wood": "keyword"}, {wood: {"wood": wood} for wood in ["oak", "elm", "teak"]})
    under = lambda name: '{{#%s}} {"terms": {"wood": {{#toJson}}woods{{/toJson}} } } {{/%s}}' % (name, name)
    assert not faults(cluster, under("woods.0")), "the control failed"
    return "; ".join(faults(cluster, under("woods.size")) + faults(cluster, '{"term": {"wood": "{{wood.toLowerCase}}"} }'))


Cluster(16400).attack(body)
