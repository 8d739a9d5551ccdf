"""The scripts of testing/reproducers: which there are, what each needs, and what its result means."""

import ast
import functools
import math
import os
import re
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from .jobs import LANE_CORES, WITH_OWN_NETWORK, Job, Outcome

ROOT = Path(__file__).resolve().parents[2]
FOLDER = ROOT / "testing/reproducers"
SCRIPTS = {path.name: path for path in sorted(FOLDER.glob("*/*.py")) if path.resolve().parent.name != "shared"}
LAST_RELEASE = "b6cd905b"
RELEASES = re.compile(rf"2cfd397|de33e19|b2e1ba4|bb576157|1578a5ae|{LAST_RELEASE}")
# Seconds by the clock and of CPU, for a script that has not been timed yet.
UNTIMED = (60.0, 60.0)
# Even a script that mostly waits starts a cluster, so a lane takes only so many.
MOST_IN_A_LANE = 10
# These subjects ask whether other clients are served in time, so their scripts get so many times the cores that they use on average.
JUDGED_BY_THE_CLOCK, HEADROOM = {"overload", "bad-input", "regrouping"}, 2


def rows_of(name: str) -> list[list[str]]:
    return [line.split() for line in (FOLDER / name).read_text().splitlines() if line and not line.startswith("#")]


def named(name: str) -> list[Path]:
    """The scripts that a word means: a subject, a script's name with or without .py, or a path."""
    if script := SCRIPTS.get(name) or SCRIPTS.get(f"{name}.py"):
        return [script]
    if os.path.isfile(name):
        return [Path(name).resolve()]
    return [script for script in SCRIPTS.values() if script.parent.name == name] or sys.exit(f"There is no script or subject called {name}.")


def slow() -> set[Path]:
    return {SCRIPTS[name] for name, in rows_of("slow.txt") if name in SCRIPTS}


def still_open() -> dict[Path, bool]:
    """Each script of open.txt, and whether it shows its defect in every run."""
    return {named(row[1])[0]: row[2:] != ["~"] for row in rows_of("open.txt")}


@functools.cache
def recorded_times() -> dict[str, tuple[float, float]]:
    return {name: (float(seconds), float(cpu_seconds)) for name, seconds, cpu_seconds in rows_of("times.txt")}


def record_times(outcomes: Iterable[Outcome]) -> None:
    times = recorded_times() | {f"{outcome.job.name}.py": (outcome.seconds, outcome.cpu_seconds) for outcome in outcomes}
    rows = "".join(f"{name} {math.ceil(times[name][0])} {math.ceil(times[name][1])}\n" for name in sorted(times) if name in SCRIPTS)
    heading = "# Each script's seconds by the clock and of CPU, on an optimised build. They decide its turn and its share of the cores. --record-times writes this.\n"
    (FOLDER / "times.txt").write_text(heading + rows)


@functools.cache
def program_of(release: str) -> str:
    """Builds it from the history, unless it is cached."""
    return subprocess.check_output([ROOT / "tools/release/binary", release], text=True).strip()


def older_programs_for(script: Path) -> dict[str, str]:
    """PREVIOUS is the release that the script's first lines name beside that word, or else anywhere, or else the last one."""
    source = script.read_text()
    if "VERSION_6" in source:
        variable, release = "VERSION_6", "de33e19"
    elif re.search(r"PREVIOUS|previous\(\)", source):
        about = ast.get_docstring(ast.parse(source)) or ""
        beside = "".join(re.findall(r"PREVIOUS.*", about))
        variable, release = "PREVIOUS", (RELEASES.findall(beside) or RELEASES.findall(about) or [LAST_RELEASE])[-1]
    else:
        return {}
    needed = {variable: release, **({"LAST_RELEASE": LAST_RELEASE} if "step_through_the_last_release" in source else {})}
    return {name: os.environ.get(name) or program_of(commit) for name, commit in needed.items()}


def job_for(script: Path, program: str, share: float | None = None) -> Job:
    seconds, cpu_seconds = recorded_times().get(script.name, UNTIMED)
    cores = cpu_seconds / seconds * (HEADROOM if script.parent.name in JUDGED_BY_THE_CLOCK else 1)
    share = share or min(1, max(1 / MOST_IN_A_LANE, cores / LANE_CORES))
    referee = os.environ.get("REFEREE") or str(Path(program).with_name("referee"))
    environment = {"PYTHONPATH": str(FOLDER / "shared"), "REFEREE": referee, **older_programs_for(script)}
    return Job(script.stem, [*WITH_OWN_NETWORK, sys.executable, "-B", str(script), program], seconds, share=share, environment=environment)


def verdict_of(outcome: Outcome) -> str:
    # Python exits with 1 on an exception too, which is no verdict.
    return "held" if outcome.status == 0 else "DEFECT" if outcome.status == 1 and "DEFECT" in outcome.output() else "BROKE"
