"""Three seeds on loopback that something else starts, as Kubernetes or systemd would, and that then lose all of their disks."""
from pathlib import Path

from rig import *

ZONES = "abc"


class Nodes(Cluster):
    def __init__(self, port):
        super().__init__(port)
        self.processes = []

    def http(self, zone):
        return f"127.0.0.1:{self.port + 2 * ZONES.index(zone)}"

    def address(self, zone):
        return f"127.0.0.1:{self.port + 2 * ZONES.index(zone) + 1}"

    def nodes(self):
        return {zone + "1": {"url": "http://" + self.http(zone)} for zone in ZONES}

    def run(self, words, environment=None):
        with open(f"{self.dir}/log", "a") as log:
            self.processes.append(subprocess.Popen([self.binary, *words], env={**os.environ, **(environment or {})}, stdout=log, stderr=log))
        return self.processes[-1]

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def lose_all_disks(self, start, after_founding=lambda: None):
        start()
        assert until(self.takes_writes, 30), "the cluster was not founded: " + Path(self.dir, "log").read_text()[-1000:]
        after_founding()
        self.stop()
        for zone in ZONES:
            self.wipe(zone)
        start()

        def says_why():
            status, answer = self.ask("GET", "/_epochal/status")
            return status == 200 and any("has any state" in it for it in answer["obstacles"])

        assert until(lambda: says_why() or self.takes_writes(), 30), "the nodes neither serve nor say why"
        return "nodes that had lost their disks have founded an empty cluster" if self.takes_writes() else None

    def attack(self, body):
        try:
            judge(lambda: body(self))
        finally:
            self.stop()
            shutil.rmtree(self.dir, ignore_errors=True)
