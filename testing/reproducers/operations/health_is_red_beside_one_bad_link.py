#!/usr/bin/env python3
"""While the one link between a gateway and the leader is down, that gateway's health is red, though all of its writes and reads succeed.

Promised (docs/api.md): health is "yellow when some [nodes] do not [serve] ... but everything has a majority, and otherwise red".
Cause: `status` in `gateway/status/mod.rs` knows of a leader only if the leader itself answers. Followers pass proposals on, but not who leads.
Control: the link between the two followers is cut, which gives yellow.

It needs ../promises/cluster.py, and what that needs: `unshare`, `nsenter`, `setpriv`, `ip` and `nft`, with root or user namespaces.
"""
from rig import *

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../promises"))
import cluster as network

PORT = int(sys.argv[2]) if len(sys.argv) > 2 else 11100


def write(node):
    link = http.client.HTTPConnection(node.ip, PORT, timeout=10)
    try:
        link.request("PUT", "/shop/_doc/1", "{}")
        return link.getresponse().status in (200, 201)
    except OSError:
        return False
    finally:
        link.close()


def false_reds(cluster, hits_the_leader):
    status = until(lambda: (status := cluster.status()) and status["leader"] and {node["state"] for node in status["nodes"]} == {"serving"} and status, 30)
    asked, other = (node for node in cluster.nodes.values() if node.name != status["leader"])
    far = cluster.nodes[status["leader"]] if hits_the_leader else other
    asked.filter([f"ip saddr {far.ip} drop"])
    far.filter([f"ip saddr {asked.ip} drop"])
    time.sleep(3)
    colours = []
    for _ in range(20):
        before, health = write(asked), network.ask(asked.ip, PORT, "GET", "/_cluster/health")
        if before and health and write(asked):
            colours.append(health["status"])
    for node in cluster.nodes.values():
        node.filter([])
    say(f"{asked.name} cannot reach the {'leader' if hits_the_leader else 'follower'} {far.name}: "
        f"of {len(colours)} answers between two acknowledged writes, {colours.count('red')} were red")
    assert colours, "no write was taken"
    return colours.count("red")


def main():
    network.enter_private_network()
    directory = tempfile.mkdtemp(prefix="attack-")
    cluster = network.Cluster(sys.argv[1], directory, PORT, "1G")
    try:
        cluster.found(None)
        assert until(lambda: write(cluster.nodes["a1"]), 30), "the cluster did not start"
        assert false_reds(cluster, hits_the_leader=False) < 5, "the control failed"
        defect = false_reds(cluster, hits_the_leader=True) >= 5
        say("DEFECT: health is red, though there is a leader and everything has a majority" if defect else "held")
        return int(defect)
    finally:
        cluster.stop()
        shutil.rmtree(directory)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
