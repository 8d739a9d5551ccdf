#!/usr/bin/env python3
"""After a planned promotion, a late write with an external version brings back a document that was deleted seconds before the follower began.

Promised (8; API.md): a `_version` carries on across a delete for at least 10 minutes, and a planned promotion loses nothing.

Cause: a snapshot had no deleted documents' versions.

Control: the source refuses the same write.
"""
from rig import Cluster, shutil, tempfile

FOLDER = tempfile.TemporaryDirectory()
LATE = "PUT", "/shop/_doc/1?version=5&version_type=external", {"title": "oak"}


def body(source):
    source.must(*LATE)
    source.must("DELETE", "/shop/_doc/1?version=9&version_type=external")
    assert source.ask(*LATE)[0] == 409
    source.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
    follower = Cluster(0, *source.flags, "--after-epoch", str(10**12))
    follower.port = source.port + 20
    follower.up()
    try:
        follower.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault"}})
        for words in ["follow", "--repository", "vault"], ["promote"]:
            done = follower.cli(*words, "--dir", follower.dir)
            assert done.returncode == 0, done.stderr
        return follower.ask(*LATE)[0] != 409 and "the deleted document is back"
    finally:
        follower.kill(*follower.nodes())
        shutil.rmtree(follower.dir)


Cluster(13000, "--memory", "1G", "--snapshot-folder", FOLDER.name).attack(body)
