#!/usr/bin/env python3
"""Four corners that testers saw in passing. The first three are held to what OpenSearch 3.9 answers.

Promised: API.md: "Where this page is silent, do what OpenSearch does"; operations.md: a fraction for a `long` in CSV is a bad document.
"""
from rig import *


def body(c):
    wrong = []

    def change_aliases(*actions):
        for index in "old", "new":
            c.ask("DELETE", f"/{index}")
            c.must("PUT", f"/{index}", {"aliases": {"shop": {}}})
        return c.ask("POST", "/_aliases", {"actions": actions})[0]

    remove = {"index": "old", "alias": "shop"}
    assert change_aliases({"remove": remove}) == 200, "the control failed"
    if change_aliases(*[{"remove": {**remove, "must_exist": True}}] * 2) != 404:
        wrong.append("an alias that must exist can be removed twice")

    parts = {"type": "nested", "properties": {"name": {"type": "text"}}}
    if c.ask("PUT", "/copied", {"mappings": {"properties": {"title": {"type": "text", "copy_to": "parts.name"}, "parts": parts}}})[0] != 400:
        wrong.append("a copy_to may lead into a nested object")

    c.must("PUT", "/flat", {"mappings": {"properties": {"specs": {"type": "flat_object"}, "price": {"type": "long"}}}})
    c.must("PUT", "/flat/_doc/1", {"specs": {"size": {"width": 3}}})
    if c.must("POST", "/flat/_count", {"query": {"exists": {"field": "specs.size"}}})["count"] != 0:
        wrong.append("exists matches an object inside a flat_object")

    with open(f"{c.dir}/huge.csv", "w") as file:
        file.write("price\n9007199254740993.5\n")
    if c.cli("import", "flat", file.name, "--dir", c.dir).returncode == 0:
        wrong.append("CSV takes a fraction beyond a double's digits for a whole number")
    return "; ".join(wrong)


Cluster(23100, "--memory", "1G").attack(body)
