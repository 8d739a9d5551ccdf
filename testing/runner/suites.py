"""The suites that `testing/all` runs beside the reproducers, and what they need."""

import importlib.util
import os
import shutil
import subprocess
import sys
from pathlib import Path

from .jobs import WITH_OWN_NETWORK, Job
from .reproducers import LAST_RELEASE, ROOT, program_of

PROGRAMS = {
    "cc": "build-essential",
    "curl": "curl",
    "ip": "iproute2",
    "javac": "default-jdk-headless",
    "mkfs.ext4": "e2fsprogs",
    "mvn": "maven",
    "nft": "nftables",
    "setpriv": "util-linux",
    "unshare": "util-linux",
}


def missing_packages() -> list[str]:
    """Of Debian."""
    return sorted({package for program, package in PROGRAMS.items() if not shutil.which(program)})


def install_what_is_missing() -> None:
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if packages := missing_packages():
        if os.geteuid() != 0 or not shutil.which("apt-get"):
            sys.exit(f"Install these packages of Debian, or what your system has in their place: {' '.join(packages)}")
        subprocess.run(["apt-get", "update", "-q"], check=True)
        subprocess.run(["apt-get", "install", "-qy", "--no-install-recommends", *packages], check=True)
    if not importlib.util.find_spec("yaml"):
        sys.exit(f"Install PyYAML for {sys.executable}, with pip or as Debian's python3-yaml.")


def from_conda(program: str, package: str, tools: Path) -> str:
    """The path of a program, which is installed under `tools` unless the system has it."""
    if found := shutil.which(program) or shutil.which(program, path=tools / program / "bin"):
        return found
    if not shutil.which("micromamba"):
        sys.exit(f"Install `{program}`, or else micromamba, which then fetches it.")
    subprocess.run(["micromamba", "create", "-qy", "-p", tools / program, "-c", "conda-forge", package], check=True)
    return str(tools / program / "bin" / program)


def promtool(tools: Path) -> str:
    """Debian's package is only unpacked, since installing it would start a server."""
    folder = tools / "prometheus"
    if found := shutil.which("promtool") or shutil.which("promtool", path=folder / "usr/bin"):
        return found
    if not shutil.which("apt-get"):
        sys.exit("Install `promtool`, which comes with Prometheus.")
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run("apt-get download -q prometheus && dpkg -x prometheus_*.deb . && rm prometheus_*.deb", shell=True, cwd=folder, check=True)
    return str(folder / "usr/bin/promtool")


def jobs_of(suite: str, program: str, seed: int, logs: Path, tools: Path) -> list[Job]:
    def script(path: str, *arguments: str) -> list[str]:
        return [sys.executable, "-B", str(ROOT / "testing" / path), program, *arguments]

    def check(name: str, seconds: float, path: str, *flags: str) -> Job:
        return Job(name, script(path, "--seed", str(seed), "--out", str(logs / name), *flags), seconds, lanes=2)

    def both_parts(*flags: str) -> list[Job]:
        return [check(f"{suite}-{part}", seconds, "promises/check.py", "--part", part, *flags) for part, seconds in [("changes", 540), ("mishaps", 450)]]

    # These two fetch OpenSearch's jars, so they stay in this network, on ports of their own.
    port = int(os.environ.get("PORT", "19400"))
    match suite:
        case "promises":
            return both_parts()
        case "speculate":
            return both_parts("--speculate")
        case "upgrade":
            return [check(suite, 390, "promises/check.py", "--upgrade-from", program_of(LAST_RELEASE), "--seconds", "180")]
        case "checker":
            return [check(suite, 360, "checker/check.py", "--resize", "--huge", "2")]
        case "shadow":
            old = program_of(LAST_RELEASE)
            return [Job(suite, [*WITH_OWN_NETWORK, *script("shadow/run", old, "--upgrade-from", old, "--seed", str(seed))], 240)]
        case "stages":
            old, size = program_of(LAST_RELEASE), ["--groups", "1", "--listings", "130000", "--seconds", "180"]
            return [Job(suite, [*WITH_OWN_NETWORK, *script("shadow/run", old, "--upgrade-from", old, "--stages", *size, "--seed", str(seed))], 360)]
        case "succession":
            command = script("succession/run", "--upgrade-from", program_of(LAST_RELEASE), "--seed", str(seed))
            weed = os.environ.get("EPOCHAL_WEED") or from_conda("weed", "seaweedfs=4.18", tools)
            on_s3 = [*WITH_OWN_NETWORK, *script("succession/run", "--s3", "--seed", str(seed))]
            return [Job(suite, [*WITH_OWN_NETWORK, *command], 300), Job(f"{suite}-s3", on_s3, 400, environment={"EPOCHAL_WEED": weed})]
        case "differential":
            command = [str(ROOT / "testing/differential/run"), "--seed", str(seed)]
            return [Job(suite, command, 180, share=0.5, environment={"EPOCHAL": program, "PORT": str(port)})]
        case "rest-suite":
            return [Job(suite, script("rest-suite/check", str(port + 300)), 90, share=0.25)]
        case "disaster":
            weed = os.environ.get("EPOCHAL_WEED") or from_conda("weed", "seaweedfs=4.18", tools)
            return [Job(suite, [*WITH_OWN_NETWORK, *script("disaster/run")], 300, share=0.5, environment={"EPOCHAL_WEED": weed, "SEED": str(seed), "CUTS": "1"})]
    raise ValueError(suite)
