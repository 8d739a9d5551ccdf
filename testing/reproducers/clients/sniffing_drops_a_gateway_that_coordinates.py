#!/usr/bin/env python3
"""A gateway whose only other role is `coordinator` has the `roles` `["cluster_manager"]` in `_nodes`, so OpenSearch's Python client drops it when it sniffs.

Promised: README: "OpenSearch's clients work with it"; docs/commands.md: `roles` are "any of" the four; sniffing is listed as tested.
Cause: `describe_member` (crates/observe/src/nodes.rs). Python passes over nodes whose roles are just that.
Control: gateways that also hold documents. The script applies that client's filter, so it does not need the client.
"""
from rig import *


def usable_gateways(binary, port, roles):
    folder, processes = tempfile.mkdtemp(prefix="attack-"), []
    seeds = ",".join(f"127.0.0.1:{port + 10 + n}" for n in range(3))
    try:
        for n in range(6):
            flags = ["--roles", roles, "--http", f"127.0.0.1:{port + n}", "--found", "6"] if n < 3 else ["--roles", "documents,terms"]
            zone = "abc"[n % 3]
            command = [binary, "node", "--name", f"{zone}{1 + n // 3}", "--zone", zone, "--dir", f"{folder}/{n}", "--memory", "1G",
                       "--listen", f"127.0.0.1:{port + 10 + n}", "--seeds", seeds, *flags]
            processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

        def sniff():
            try:
                link = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
                link.request("GET", "/_nodes/_all/http")
                gateways = [node for node in json.load(link.getresponse()).get("nodes", {}).values() if "http" in node]
                return gateways if len(gateways) == 3 else None
            except OSError:
                return None

        gateways = until(sniff, 60)
        assert gateways, "the cluster was not founded"
        return sum(node["roles"] != ["cluster_manager"] for node in gateways)
    finally:
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(folder, ignore_errors=True)


try:
    binary, port = os.path.abspath(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 23100
    assert usable_gateways(binary, port, "gateway,coordinator,documents") == 3, "the control failed"
    usable = usable_gateways(binary, port + 20, "gateway,coordinator")
except Exception:
    traceback.print_exc()
    sys.exit(2)
say("held" if usable == 3 else f"DEFECT: a client that sniffs keeps {usable} of 3 gateways")
sys.exit(int(usable != 3))
