#!/usr/bin/env python3
"""Seeds that systemd starts again after their disks were lost found an empty cluster, if nobody has removed /run/epochal.once.

Promised (deploy/epochal.service): the flags in that file "must not outlive one start".
Cause: only a reboot removed it.
This plays systemd, and runs the unit's commands with other paths. UNIT names another unit. The control is the first start, which must
found a cluster.
"""
from pathlib import Path

from founded_once import *

UNIT = Path(os.environ.get("UNIT", Path(__file__).resolve().parents[3] / "deploy/epochal.service"))


def body(nodes):
    for zone in ZONES:
        Path(nodes.dir, f"{zone}.once").write_text("ONCE=--found 3")
        settings = {"name": zone + "1", "zone": zone, "roles": ["gateway", "coordinator", "documents", "terms"], "listen": nodes.address(zone),
                    "http": nodes.http(zone), "seeds": list(map(nodes.address, ZONES)), "dir": nodes.data(zone), "memory": "1G"}
        Path(nodes.dir, f"{zone}.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))

    def start():
        for zone in ZONES:
            text = UNIT.read_text().replace("/run/epochal.once", f"{nodes.dir}/{zone}.once").replace("/etc/epochal/node.toml", f"{nodes.dir}/{zone}.toml")
            unit = dict(line.split("=", 1) for line in text.splitlines() if "=" in line and line[0] != "#")
            once = Path(unit["EnvironmentFile"].lstrip("-"))
            flags = once.read_text().removeprefix("ONCE=") if once.exists() else ""
            nodes.run(unit["ExecStart"].replace("$ONCE", flags).split()[1:])
            subprocess.run(unit.get("ExecStartPost", "true").lstrip("+").split(), check=True)

    return nodes.lose_all_disks(start)


Nodes(13120).attack(body)
