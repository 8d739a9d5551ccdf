"""A zone is lost, its replicas are rebuilt in the other two, and later they move back. The fault, and its judge."""
import json, time
from cluster import ZONES, until
from faults import RECOVERY_SECONDS


def summary(cluster, zone):
    """What the status and the health say of an evacuation, or None if no gateway answers."""
    if (status := cluster.status()) and (health := cluster.ask("GET", "/_cluster/health")):
        zones = {}
        for node in status["nodes"]:
            for replica in node["holds"]:
                zones.setdefault(replica, []).append(node["zone"])
        return {"zone": zone, "evacuated_zone": status["evacuated_zone"], "moves": len(status["moves"]), "zones": zones,
                "sets_sharing_a_zone": status["sets_sharing_a_zone"], "health": health["status"]}


def wrong_in(seen, is_away):
    """How a summary differs from that of a finished evacuation, or of a finished return."""
    if not seen or not seen["zones"]:
        return "the status names no replica"
    allowed = set(ZONES) - {seen["zone"]} if is_away else set(ZONES)
    if misplaced := {name: zones for name, zones in seen["zones"].items() if len(zones) != 3 or set(zones) != allowed}:
        return f"these sets are not on three nodes of {sorted(allowed)}: {json.dumps(misplaced)}"
    expected = {"moves": 0, "evacuated_zone": seen["zone"] if is_away else None, "health": "yellow" if is_away else "green",
                "sets_sharing_a_zone": len(seen["zones"]) * is_away}
    return next((f"{key} is {seen[key]}, and should be {value}" for key, value in expected.items() if seen[key] != value), None)


def evacuate(director):
    """A node is killed during the moves, each way. In between, one more data node fails in three ways, and no request may fail for that."""
    def order(method):
        until(lambda: cluster.ask(method, f"/_epochal/evacuation/{lost}"), 10)
        time.sleep(director.random.uniform(0.5, 2))

    def await_replicas(is_away):
        since = time.monotonic()
        while wrong_in(seen := summary(cluster, lost), is_away) and time.monotonic() < since + RECOVERY_SECONDS:
            time.sleep(0.2)
        director.note("evacuation", since, is_away=is_away, seen=seen)
        return not wrong_in(seen, is_away)

    cluster, lost = director.cluster, director.some_zone()
    # With a second member down, the coordinator would have no majority.
    others = [node for node in cluster.nodes.values() if node.zone != lost and not node.is_member]
    director.kill_nodes(absent := cluster.zone(lost))
    director.absent = absent
    order("PUT")
    director.then("kill during an evacuation", at_once=True)
    director.kill_for_a_while([director.random.choice(others)], 1)
    director.then("evacuate")
    failures = {"kill": lambda node: director.kill_for_a_while([node], 0.5, lambda: time.sleep(5)),
                "freeze": lambda node: director.freeze_for_a_while([node]),
                "wipe": lambda node: director.kill_for_a_while([node], 2, node.wipe)}
    director.is_evacuated = await_replicas(is_away=True)
    for name, fail in failures.items() if director.is_evacuated else []:
        director.then(f"{name} beside an evacuated zone")
        fail(director.random.choice(others))
    director.then("evacuate")
    director.absent, director.is_evacuated = [], False
    director.random.choice(absent).wipe()
    director.start_nodes(absent)
    director.then("evacuate")
    await_replicas(is_away=True)   # Nothing moves back unasked, and health stays yellow.
    order("DELETE")
    director.then("kill during the return", at_once=True)
    director.kill_for_a_while([director.random.choice(absent)], 1)
    director.then("evacuate")
    if await_replicas(is_away=False):
        director.then("kill-zone after an evacuation")
        director.kill_for_a_while(cluster.zone(others[0].zone), 0.5, lambda: time.sleep(3))


def judge_evacuation(history, verdicts):
    for entry in history.of("evacuation"):
        wrong = wrong_in(entry["seen"], entry["is_away"])
        verdicts.judge("evacuation", entry, wrong and f"after {entry['t1'] - entry['t0']:.0f} s, {wrong}")
