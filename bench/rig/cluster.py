"""The rig's machines. Each is some cores, and a network namespace behind a tunnel."""
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ZONES = "abc"
ONE_WAY_MICROSECONDS = 1000
LOAD_MACHINE = 200
FOUNDING = {"apart": ["--groups", "2", "--partitions", "1"], "large": ["--groups", "13", "--partitions", "5"], "shared": []}
Process = subprocess.Popen[bytes]


@dataclass
class Machine:
    number: int
    zone: str
    roles: str
    cores: list[int]
    threads: int
    # What a command needs in front of it to run here.
    enter: list[str] = field(default_factory=list)
    # The tunnel, if there is one, and then the node.
    processes: list[Process] = field(default_factory=list)


def lay_out(layout: str) -> tuple[list[Machine], Machine]:
    """The servers, and the machine that sends the load. With fewer than 32 cores, machines overlap."""
    cores = sorted(os.sched_getaffinity(0))
    if layout == "shared":
        roles = ["gateway,coordinator,documents,terms"] + 3 * ["gateway,documents,terms"]
        servers = [Machine(1 + n, ZONES[n % 3], roles[n // 3], cores, 2) for n in range(12)]
        return servers, Machine(LOAD_MACHINE, "", "", cores, 0)
    if layout == "large":
        roles = ["coordinator,documents"] + 4 * ["documents"] + 13 * ["gateway,terms"]
        servers = [Machine(1 + n, ZONES[n % 3], roles[n // 3], cores, 4) for n in range(54)]
        return servers, Machine(LOAD_MACHINE, "", "", cores, 0)
    free = iter(32 * cores)

    def take(count: int) -> list[int]:
        return [next(free) for _ in range(count)]

    sizes = [("documents,coordinator", 2), ("terms", 3), ("terms", 3), ("gateway", 2)]
    plan = [(zone, role, size) for role, size in sizes for zone in ZONES]
    servers = [Machine(1 + n, zone, role, take(size), size) for n, (zone, role, size) in enumerate(plan)]
    return servers, Machine(LOAD_MACHINE, "", "", take(2), 0)


class Cluster:
    def __init__(self, layout: str, folder: Path, programs: Path, port: int) -> None:
        self.is_apart, self.folder, self.programs, self.port = layout != "shared", folder, programs, port
        self.founding = FOUNDING[layout]
        self.servers, self.load_machine = lay_out(layout)
        self.started: list[Process] = []

    def having(self, role: str) -> list[Machine]:
        return [machine for machine in self.servers if role in machine.roles]

    def address(self, machine: Machine, is_for_clients: bool = False) -> str:
        host = f"10.9.0.{machine.number}" if self.is_apart else "127.0.0.1"
        return f"{host}:{self.port + 2 * machine.number + is_for_clients}"

    def start(self, machine: Machine, command: list[str], log: str) -> Process:
        pinned = [*machine.enter, "taskset", "-c", ",".join(map(str, machine.cores)), *command]
        environment = os.environ | {"RIG": str(self.folder), "EPOCHAL_SHARED_DISK": str(self.folder)}
        if not self.is_apart and len(machine.cores) >= 12 * machine.threads > 0:
            first = (machine.number - 1) * len(machine.cores) // 12
            environment.setdefault("EPOCHAL_WORKER_CORES", ",".join(map(str, machine.cores[first : first + machine.threads])))
        with open(self.folder / f"{log}.log", "ab") as output:
            self.started.append(subprocess.Popen(pinned, stdout=output, stderr=output, env=environment))
        return self.started[-1]

    def referee(self, *arguments: object) -> Process:
        urls = ",".join(f"http://{self.address(machine, True)}" for machine in self.having("gateway"))
        command = [self.programs / "referee", "--urls", urls, "--state", self.folder / "state", *arguments]
        return self.start(self.load_machine, [str(it) for it in command], "referee")

    def sent(self) -> tuple[int, int]:
        """The bytes and packets that the servers have sent through their tunnels."""
        tables = [Path(f"/proc/{machine.processes[0].pid}/net/dev").read_text() for machine in self.servers if self.is_apart]
        rows = [table.split("tun0:")[1].split() for table in tables]
        return sum(int(row[8]) for row in rows), sum(int(row[9]) for row in rows)

    def connect(self, machine: Machine) -> None:
        socket = self.folder / f"{machine.number}.sock"
        socket.unlink(missing_ok=True)
        command = ["unshare", "-n", self.folder / "tunnel", self.folder, machine.number, ONE_WAY_MICROSECONDS]
        tunnel = self.start(machine, [str(it) for it in command], "tunnels")
        while not socket.exists():
            if tunnel.poll() is not None:
                raise SystemExit(f"a tunnel did not start; see {self.folder}/tunnels.log")
            time.sleep(0.01)
        machine.processes.append(tunnel)
        machine.enter = ["nsenter", "-t", str(tunnel.pid), "-n"]

    @contextlib.contextmanager
    def running(self, is_new: bool) -> Iterator[None]:
        seeds = ",".join(self.address(machine) for machine in self.having("coordinator"))
        try:
            if self.is_apart:
                subprocess.run(["cc", "-O2", "-o", self.folder / "tunnel", Path(__file__).with_name("tunnel.c")], check=True)
                for machine in [*self.servers, self.load_machine]:
                    self.connect(machine)
            for machine in self.servers:
                name = f"n{machine.number}"
                command = [self.programs / "epochal", "node", "--name", name, "--zone", machine.zone, "--roles", machine.roles]
                command += ["--listen", self.address(machine), "--seeds", seeds, "--dir", self.folder / name, "--insecure"]
                command += ["--threads", str(machine.threads), "--memory", "4G"]
                if "gateway" in machine.roles:
                    command += ["--http", self.address(machine, True)]
                if is_new and "coordinator" in machine.roles:
                    command += ["--found", str(len(self.servers)), *self.founding]
                machine.processes.append(self.start(machine, [str(it) for it in command], name))
            yield
        finally:
            for process in self.started:
                process.send_signal(signal.SIGKILL)
                process.wait()


def cpu_seconds(process: Process) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
