"""What befalls the rig's machines. README.md says what each word stands for."""
import os
import random
import signal
import threading
import time

from cluster import ZONES, Cluster, Machine, Process, cpu_seconds

WORDS = {"niced-merges", "idle-merges", "staggered", "stalls", "squeezed", "frozen"}
SECONDS_BETWEEN_STALLS = 0.5
STALL_SECONDS = (0.002, 0.040)


class Troubles:
    def __init__(self, cluster: Cluster) -> None:
        self.words: set[str] = set()
        self.changes = 0
        self.victim = cluster.having("terms")[0]

        def spin(machine: Machine, policy: int, niceness: int) -> Process:
            process = cluster.start(machine, ["sha1sum", "/dev/zero"], "spinners")
            os.sched_setscheduler(process.pid, policy, os.sched_param(0))
            os.setpriority(os.PRIO_PROCESS, process.pid, niceness)
            process.send_signal(signal.SIGSTOP)
            return process

        kinds = [("niced-merges", os.SCHED_BATCH, 8), ("idle-merges", os.SCHED_IDLE, 0)]
        self.merges = [(word, it.zone, spin(it, *priority)) for word, *priority in kinds for it in cluster.having("terms")]
        self.neighbours = [spin(self.victim, os.SCHED_OTHER, -20)]
        for machine in cluster.having("terms") + cluster.having("documents"):
            threading.Thread(target=self.stall, args=[machine], daemon=True).start()

    def change_to(self, words: set[str]) -> None:
        self.words = words
        self.changes += 1
        for word, zone, merge in self.merges:
            let_run([merge], word in words and ("staggered" not in words or zone == ZONES[self.changes % 3]))
        let_run(self.neighbours, "squeezed" in words)
        # Its tunnel goes on, as a frozen process's kernel does.
        let_run(self.victim.processes[-1:], "frozen" not in words)

    def merged_seconds(self) -> float:
        return sum(cpu_seconds(merge) for _, _, merge in self.merges)

    def stall(self, machine: Machine) -> None:
        shortest, longest = STALL_SECONDS
        while True:
            time.sleep(random.expovariate(1 / SECONDS_BETWEEN_STALLS))
            if "stalls" in self.words and not self.is_frozen(machine):
                let_run(machine.processes, False)
                time.sleep(shortest * (longest / shortest) ** random.random())
                let_run(machine.processes[:-1] if self.is_frozen(machine) else machine.processes, True)

    def is_frozen(self, machine: Machine) -> bool:
        return machine is self.victim and "frozen" in self.words


def let_run(processes: list[Process], runs: bool) -> None:
    for process in processes:
        process.send_signal(signal.SIGCONT if runs else signal.SIGSTOP)
