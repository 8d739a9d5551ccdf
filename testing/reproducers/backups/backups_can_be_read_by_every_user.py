#!/usr/bin/env python3
"""Under the usual umask, every user of the machine can read a backup, a folder repository, a salvage and a node's data.

Promised (docs/security.md): documents are only for those who have a key.
Cause: files and folders took their modes from the umask of whoever started the program.
Control: the script's own file in the same place is found to be readable.
"""
from backed_cluster import *


def open_to_others(top, bits):
    """The files below a folder that the group or the others can reach and read. `bits` is 0o070 or 0o007."""
    for entry in os.scandir(top):
        mode = entry.stat(follow_symlinks=False).st_mode & bits
        if entry.is_dir(follow_symlinks=False) and mode & 0o011:
            yield from open_to_others(entry.path, bits)
        elif entry.is_file(follow_symlinks=False) and mode & 0o044:
            yield entry.path


def attack(c):
    def run(*words):
        done = c.cli(*words)
        assert done.returncode == 0, done.stderr

    def save():
        c.repository("vault", continuous=True)
        assert c.covers("vault", c.load("shop", {"1": {"card": "4111"}}))

    out = f"{c.home}/out"
    os.makedirs(f"{out}/made-before")
    open(f"{out}/control", "w").close()
    assert list(open_to_others(out, 0o007)) == [f"{out}/control"]
    os.remove(f"{out}/control")
    save()
    for name in ("new/backup", "made-before"):
        run("backup", f"{out}/{name}", "--dir", c.dir)
    c.kill(*c.nodes())
    run("salvage", "--accept-loss", f"{out}/salvage", *map(c.data, c.nodes()))
    exposed = [path for top in (out, c.folder, c.dir) for bits in (0o070, 0o007) for path in open_to_others(top, bits)]

    # What an earlier release has left open is closed once it is used.
    subprocess.run(["chmod", "-R", "a+rX", c.folder, f"{c.dir}/data"], check=True)
    c.start(*c.nodes())
    assert until(c.is_green, 60)
    save()
    has_documents = lambda path: re.search("/(objects|changes|partition-[0-9]+|group-[0-9]+|coordinator)/", path)
    exposed += [path for top in (c.folder, f"{c.dir}/data") for path in open_to_others(top, 0o007) if has_documents(path)]
    return exposed and f"{len(set(exposed))} files can be read by others, such as {exposed[0]} and {exposed[-1]}"


os.umask(0)
Backed(14200).attack(attack)
