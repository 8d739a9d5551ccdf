#!/usr/bin/env python3
"""`import` takes the first row of a table of texts for its header. It exits with 0, that row is lost, and its cells name the fields.

Promised in docs/importing.md: when a file is in doubt, nothing is written, and the message names the option that settles it.
Control: the same table below a header.
"""
from files import *

ROWS = "Oak table,Berlin\nPine chair,Bonn\nElm shelf,Hamburg\n"


def attack(c):
    assert len(load(c, "control", "named.csv", "Title,City\n" + ROWS)[2]) == 3
    status, printed, documents = load(c, "bare", "bare.csv", ROWS)
    if status == 0 or documents or "--header-line 0" not in printed:
        return f"exit {status} with {len(documents)} of 3 rows, and no word of the header"
    status, _, documents = load(c, "bare", "bare.csv", ROWS, "--header-line", "0", "--column", "1=title", "--column", "2=city")
    return (status != 0 or {"title": "Oak table", "city": "Berlin"} not in documents.values()) and "the advice does not work"


Cluster(15600, "--memory", "1G").attack(attack)
