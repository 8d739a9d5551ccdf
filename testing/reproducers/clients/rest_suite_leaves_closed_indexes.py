#!/usr/bin/env python3
"""`testing/rest-suite/run` leaves a closed index for the next test to trip over, and crashes on `catch: request_timeout`. This needs PyYAML, as that does.

Cause: it lists the indexes to delete by a pattern, which passes over closed ones, and its table of statuses lacks the 408.

Control: the first test, which makes the index and closes it.
"""
import pathlib
from rig import *

APIS = {"create": ("PUT", "/shop"), "close": ("POST", "/shop/_close"), "health": ("GET", "/_cluster/health")}
TESTS = {
    "closes": [{"do": {"create": {}}}, {"do": {"close": {}}}],
    "makes it again": [{"do": {"create": {}}}],
    "times out": [{"do": {"catch": "request_timeout", "health": {"wait_for_nodes": "99", "timeout": "100ms"}}}],
}


def body(cluster):
    with tempfile.TemporaryDirectory() as folder:
        files = {f"api/{name}.json": {name: {"url": {"paths": [{"path": path, "methods": [method]}]}}} for name, (method, path) in APIS.items()}
        for name, content in {**files, "test/own/all.yml": TESTS}.items():
            file = pathlib.Path(folder, name)
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text(json.dumps(content))
        runner = pathlib.Path(__file__).resolve().parents[2] / "rest-suite/run"
        done = subprocess.run([sys.executable, runner, folder, cluster.nodes()["a1"]["url"], "own"], capture_output=True, text=True)
    assert done.stdout.startswith("passed"), done
    return None if done.stdout.endswith("3 passed, 0 failed, 0 skipped\n") else done.stdout + done.stderr


Cluster(13600, "--memory", "1G").attack(body)
