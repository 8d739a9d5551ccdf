"""Named nodes that can be cut off from each other, and a machine called `new` that replaces c1."""
from named_nodes import *

HOST = "new" if os.environ.get("CONTROL") else "c1"


class Cuttable(NamedCluster):
    """Each process has a group of its own, by which its packets are dropped."""

    def group(self, machine):
        return 5000 + int(self.addresses[machine].split(".")[-1])

    def start(self, *machines, found=False):
        for machine in machines:
            name, host = ("c1", HOST) if machine == "new" else (machine, machine)
            address, seeds = self.addresses[machine], ",".join(f"{host if it == name else it}.{DOMAIN}:9300" for it in self.names)
            flags = f"--name {name} --zone {name[0]} --roles gateway,documents,terms,coordinator --listen {address}:9300 --http {address}:9200"
            flags += f" --advertise {host}.{DOMAIN}:9300 --seeds {seeds} --memory 1G --threads 2 --insecure" + " --found 3" * found
            with open(f"{self.dir}/logs/{machine}.log", "a") as log:
                command = [self.binary, "node", *flags.split(), "--dir", self.data(machine)]
                self.processes[machine] = subprocess.Popen(command, stderr=log, group=self.group(machine))

    def cut(self, side, other, *more):
        pairs = [pair for ones, others in [(side, other), *more] for a in ones for b in others for pair in ((a, b), (b, a))]
        rules = "".join(f"meta skgid {self.group(a)} ip daddr {self.addresses[b]} tcp dport 9300 drop\n" for a, b in pairs)
        table = "table ip cut\ndelete table ip cut\ntable ip cut { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
