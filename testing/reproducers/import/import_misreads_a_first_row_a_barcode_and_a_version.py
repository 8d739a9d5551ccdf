#!/usr/bin/env python3
"""`epochal import` exits with 0 while it loses the first row of a table of texts, takes `8.8591E+10` for a barcode, or reads `PHP 8.1` as money.

Promised in docs/importing.md: when a file is in doubt, nothing is written, and the message names the option that settles it.

Cause: in crates/epochal/src/import/file, only a number or a date spoke against a header, only 12 digits counted as rounded, and every currency's code was trusted.

Control: the same tables with a header, with all digits, and with cents.
"""
from rig import *


def body(cluster):
    def is_taken(index, text):
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            print(text, file=file, flush=True)
            status = cluster.cli("import", index, file.name, "--url", cluster.nodes()["a1"]["url"]).returncode
        return status == 0 or cluster.ask("GET", f"/{index}")[0] != 404

    rows = "A-100,Oak table\nA-101,Pine chair\nA-102,Elm shelf"
    cases = {
        "header": (rows, "sku,title\n" + rows),
        "barcode": ("title,upc\nOak,88590950805\nPine,8.8591E+10", "title,upc\nOak,88590950805\nPine,88590950812"),
        "version": ("title,needs\nCart,PHP 8.1\nBlog,PHP 7.4", "title,price\nCart,PHP 8.10\nBlog,PHP 7.40"),
    }
    assert all(is_taken(f"control-{name}", sound) for name, (_, sound) in cases.items())
    return ", ".join(f"a doubtful {name} is imported" for name, (text, _) in cases.items() if is_taken(name, text)) or None


Cluster(13600, "--memory", "1G").attack(body)
