#!/usr/bin/env python3
"""`import` makes one document of an API's answer `{"products": [...]}`, and exits with 0.

Promised in docs/importing.md: when a file is in doubt, nothing is written, and the message names the option that settles it.
Control: the bare array.
"""
from files import *

PRODUCTS = [{"sku": "A1", "price": 5}, {"sku": "A2", "price": 7}]


def attack(c):
    assert len(load(c, "control", "array.json", json.dumps(PRODUCTS))[2]) == 2
    for index, indent in ("line", None), ("indented", 2):
        text = json.dumps({"products": PRODUCTS, "total": 2}, indent=indent)
        status, printed, documents = load(c, index, "answer.json", text)
        if status == 0 or documents or "--documents-at products" not in printed:
            return f"exit {status} with {len(documents)} documents, and no word of the list"
        status, _, documents = load(c, index, "answer.json", text, "--documents-at", "products", "--id-field", "sku")
        if status != 0 or documents != {product["sku"]: product for product in PRODUCTS}:
            return "the advice does not work"
    return None


Cluster(15600, "--memory", "1G").attack(attack)
