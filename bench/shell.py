"""Running programs, and reading what they cost."""

import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Ends a step that hangs. The slowest, a peer's replicas catching up, takes well under a minute.
PATIENCE_SECONDS = 600


class Failure(Exception):
    """A system did not start, did not finish its work, or gave a wrong answer."""


def say(line: str) -> None:
    print(line, file=sys.stderr, flush=True)


def run(
    *command: object, good_exits: tuple[int, ...] = (0,), patience: float | None = PATIENCE_SECONDS, **environment: str
) -> str:
    """Returns what the command printed."""
    command = [str(word) for word in command]
    try:
        done = subprocess.run(
            command,
            env={**os.environ, **environment},
            capture_output=True,
            text=True,
            timeout=patience,
            check=False,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise Failure(f"{error}; `make bench` builds and installs what is needed") from None
    if done.returncode not in good_exits:
        raise Failure(f"`{' '.join(command)}` ended with: {(done.stdout[-600:] + done.stderr[-600:]).strip()}")
    return done.stdout


def wait_until(what, condition):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"waited in vain for {what}")
        time.sleep(0.1)


def cpu_seconds(pids: list[int]) -> float:
    """What these processes and all their descendants, living or not, have used so far."""
    children, ticks = {}, {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(") ")[2].split()
        except OSError:
            continue
        pid = int(stat.parent.name)
        children.setdefault(int(fields[1]), []).append(pid)
        ticks[pid] = sum(map(int, fields[11:15]))

    def with_descendants(pid):
        return ticks[pid] + sum(map(with_descendants, children.get(pid, [])))

    if not all(pid in ticks for pid in pids):
        raise Failure("a server has died")
    return sum(map(with_descendants, pids)) / os.sysconf("SC_CLK_TCK")


def stolen_seconds() -> float:
    """How long this machine's cores have waited for their host since it booted."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def resident_megabytes(pids: list[int]) -> int:
    pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
    return round(pages * os.sysconf("SC_PAGE_SIZE") / 1e6)


def disk_megabytes(folder):
    """Files may come and go meanwhile."""
    blocks = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                blocks += Path(parent, name).stat().st_blocks
    return round(blocks * 512 / 1e6)
