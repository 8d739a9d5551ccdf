#!/usr/bin/env python3
"""`import` reads `03.04.2026` as the 3rd of April without a word, though nothing in the file says that the day comes first.

Promised in docs/importing.md: when a file is in doubt, nothing is written, and the message names the option that settles it.
Control: a file in which another date proves the order.
"""
from files import *

TEXT = "sku,listed\nA1,03.04.2026\nA2,%s.05.2026\n"


def attack(c):
    assert load(c, "control", "proven.csv", TEXT % 31, "--id-field", "sku")[2]["A1"]["listed"] == "2026-04-03"
    status, printed, documents = load(c, "open", "open.csv", TEXT % 11, "--id-field", "sku")
    if status == 0 or documents or "--date-order" not in printed:
        return f"exit {status}, and no word of the order"
    days = [load(c, order, "open.csv", TEXT % 11, "--id-field", "sku", "--date-order", order)[2]["A1"]["listed"] for order in ("dmy", "mdy")]
    return days != ["2026-04-03", "2026-03-04"] and f"the advice gives {days}"


Cluster(15600, "--memory", "1G").attack(attack)
