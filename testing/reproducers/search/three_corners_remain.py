#!/usr/bin/env python3
"""Other ways to three of the four corners. The first two are held to what OpenSearch 3.9 answers.

Promised: API.md: "Where this page is silent, do what OpenSearch does"; operations.md: a fraction for a `long` in CSV is a bad document.
"""
from rig import *


def body(c):
    wrong = []

    def remove_live_and_then(second):
        c.ask("DELETE", "/shop")
        c.must("PUT", "/shop", {"aliases": {"live": {}, "later": {}}})
        actions = [{"remove": {"index": "shop", "alias": "live"}}, {"remove": {"index": "shop", "alias": second, "must_exist": True}}]
        return c.ask("POST", "/_aliases", {"actions": actions})[0]

    assert remove_live_and_then("live") == 404, "the control failed"
    if remove_live_and_then("l*") != 404:
        wrong.append("a pattern with must_exist may fit an alias that was just removed")

    def copy_to(target):
        parts = {"type": "nested", "properties": {"name": {"type": "text"}}}
        return c.ask("PUT", "/copied", {"mappings": {"properties": {"title": {"type": "text", "copy_to": target}, "parts": parts}}})[0]

    assert copy_to("parts.name") == 400, "the control failed"
    if copy_to("parts") != 400:
        wrong.append("a copy_to may name a nested object itself")

    def imports(cell):
        with open(f"{c.dir}/huge.csv", "w") as file:
            file.write(f"price\n{cell}\n")
        return c.cli("import", "prices", file.name, "--dir", c.dir).returncode == 0

    c.must("PUT", "/prices", {"mappings": {"properties": {"price": {"type": "long"}}}})
    assert not imports("9007199254740993.5"), "the control failed"
    if imports("9.0071992547409935e15"):
        wrong.append("CSV takes a fraction beyond a double's digits if it has an exponent")
    return "; ".join(wrong)


Cluster(23100, "--memory", "1G").attack(body)
