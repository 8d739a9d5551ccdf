#!/usr/bin/env python3
r"""In a dump of MySQL whose rows end in `\r\n`, one text that begins a row with a line feed has every row keep its `\r`, with exit code 0.
So does one empty line at the file's end. If the last column is the id, every document gets a wrong id.

docs/importing.md: a carriage return at the end of a row is text "unless all rows end in one. Then, with `mysql`, a line feed by itself is text."
Cause: `Head::row_end` (import/file/table/layout.rs) tries `RowEnd::LineFeed` first. `has_one_width` never sees the empty row that this makes,
since `Rows::read` skips it, so that reading fits.
Control: the same export with the line feed inside the text. A refusal that writes nothing would be right too.
"""
from files import *

FLAGS = ["--dialect", "mysql", "--header-line", "0", "--column", "1=text", "--column", "2=price", "--column", "3=id", "--id-field", "id"]


def attack(c):
    def wrong(index, first):
        texts = {"A1": "Pine", "A2": first, "A3": "Brass"}
        export = "".join(f"{text}\t12.50\t{key}\r\n" for key, text in texts.items())
        status, _, documents = load(c, index, "export.txt", export, *FLAGS)
        stored = {key: document.get("text") for key, document in documents.items()}
        return stored != texts and (status, stored)

    assert not wrong("inside", "Solid\noak"), "the control failed"
    outcome = wrong("before", "\nSolid oak")
    return outcome and (outcome[0] == 0 or outcome[1]) and f"exit {outcome[0]}, with the texts {outcome[1]}"


Cluster(14080, "--memory", "1G").attack(attack)
