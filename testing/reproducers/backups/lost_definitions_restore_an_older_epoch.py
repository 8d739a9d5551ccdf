#!/usr/bin/env python3
"""Promises 193 and 263: damage fails a restore, and one without an epoch gives the last that was saved.
Trigger: the store loses one file, the log's newest definitions. Then the cluster is lost, and is restored as the manual says.
Cause: Coverage::find drops all trailing segments that name a missing object. `last_saved` then finds the next segment's own
file sound, takes it for one that was written meanwhile, and gives the epoch before it.
Control: CONTROL=1 loses no file. CONTROL=flip damages that file instead, and the restore fails as it should.
"""
from backed_cluster import *


def body(c):
    c.load("shop", {"first": {"price": 1}})
    c.repository("vault", continuous=True)
    assert c.covers("vault")
    time.sleep(2)
    # The first of these brings a new field, so all of their segments share one new file of definitions.
    for id in range(100):
        last = c.load("shop", {str(id): {"price": 1, "color": "red"}})
        time.sleep(0.2)
    assert c.covers("vault", last)
    c.kill(*c.nodes())
    newest = max(glob.glob(f"{c.folder}/vault/changes/*/definitions/*"), key=os.path.getmtime)
    if os.environ.get("CONTROL") == "flip":
        data = open(newest, "rb").read()
        open(newest, "wb").write(data[:20] + bytes([data[20] ^ 1]) + data[21:])
    elif not os.environ.get("CONTROL"):
        os.remove(newest)
    new = Backed(0, beside=c)
    new.up()
    new.repository("vault", readonly=True)
    done = new.cli("restore", "--repository", "vault", "--dir", new.dir)
    say("exit", done.returncode, done.stdout.strip().split("\n")[-1], done.stderr[-200:] if done.returncode else "", new.continuous("vault"))
    if done.returncode == 0 and new.count("shop") != 101:
        return f"epoch {last} was saved, but the restore succeeds with {new.count('shop')} of its 101 documents"


Backed(14700).attack(body)
