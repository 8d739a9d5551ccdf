"""Runs commands side by side, and deals out the cores among them.

The cores are divided into lanes of four. A job that is judged by the clock has whole lanes to itself. One that mostly waits takes a share
of one lane. The longest jobs start first, so that the run does not end with one of them alone.
"""

import os
import queue
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

LANE_CORES = 4
TIMEOUT_SECONDS = 2400
# As the first process of its namespace, the shell collects the nodes that have left their parents, so that their CPU time counts.
# Whatever still runs when it ends is killed. It would replace itself by a last command, hence the `exit`.
UNSHARE = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", *([] if os.geteuid() == 0 else ["--map-root-user"])]
WITH_OWN_NETWORK = [*UNSHARE, "--net", "bash", "-c", 'ip link set lo up && "$@"; exit $?', "-"]


@dataclass(frozen=True, eq=False)
class Job:
    name: str
    command: list[str]
    seconds: float
    """How long it is expected to take."""
    lanes: int = 1
    share: float = 1
    """How much of each of those lanes it takes."""
    environment: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Outcome:
    job: Job
    status: int
    seconds: float
    cpu_seconds: float
    log: Path

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def last_line(self) -> str:
        return self.output().strip().rpartition("\n")[2]


@dataclass(eq=False)
class Lane:
    cores: list[int]
    shares: dict[Job, float] = field(default_factory=dict)

    def load(self) -> float:
        return sum(self.shares.values())


def lanes_of(cores: list[int]) -> list[Lane]:
    count = max(1, len(cores) // LANE_CORES)
    return [Lane(cores[len(cores) * n // count : len(cores) * (n + 1) // count]) for n in range(count)]


def place(waiting: list[Job], lanes: list[Lane]) -> Iterator[Job]:
    """Moves each waiting job that there is room for to its lanes."""
    keeps_empty_lanes = False
    for job in list(waiting):
        free = [lane for lane in lanes if lane.load() + job.share <= 1.001 and (lane.shares or not keeps_empty_lanes)]
        wanted = min(job.lanes, len(lanes))
        if len(free) < wanted:
            # Otherwise shorter jobs would take each lane that it waits for.
            keeps_empty_lanes = True
            continue
        # Filling the fullest lanes leaves the others free for jobs that need them whole.
        for lane in sorted(free, key=Lane.load, reverse=True)[:wanted]:
            lane.shares[job] = job.share
        waiting.remove(job)
        yield job


def run_all(jobs: list[Job], lanes: list[Lane], logs: Path, report: Callable[[Outcome], None]) -> list[Outcome]:
    waiting = sorted(jobs, key=lambda job: -job.seconds)
    running: dict[Job, subprocess.Popen[bytes]] = {}
    ended: queue.Queue[Outcome] = queue.Queue()
    outcomes = []

    def start(job: Job) -> None:
        cores = ",".join(str(core) for lane in lanes if job in lane.shares for core in lane.cores)
        command = ["taskset", "-c", cores, "timeout", "-k", "30", str(TIMEOUT_SECONDS), *job.command]
        log, began = logs / f"{job.name}.log", time.monotonic()
        with log.open("w") as output:
            environment = {**os.environ, **job.environment}
            process = running[job] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment)

        def wait() -> None:
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
            ended.put(Outcome(job, process.returncode, time.monotonic() - began, usage.ru_utime + usage.ru_stime, log))

        threading.Thread(target=wait, daemon=True).start()

    # A shell starts its background jobs with SIGINT ignored. The scripts would inherit that, and some of them send it.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    logs.mkdir(parents=True, exist_ok=True)
    try:
        while waiting or running:
            for job in place(waiting, lanes):
                start(job)
            outcome = ended.get()
            del running[outcome.job]
            for lane in lanes:
                lane.shares.pop(outcome.job, None)
            report(outcome)
            outcomes.append(outcome)
    except KeyboardInterrupt:
        # Each is in a process group of its own, which a Ctrl-C does not reach.
        for process in running.values():
            process.terminate()
    return outcomes
