"""The one way in which a benchmark starts, asks and harms a Synod cluster on this machine."""

import json
import os
import signal
import urllib.request
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from shell import run

BOTH = ("store", "log")
STORE_METRICS_OFFSET = 40


class Cluster:
    """A folder for `synod up`. Leaving a `with` block stops whatever runs in it."""

    def __init__(self, binary: Path, folder: Path | str, port: int) -> None:
        self.binary, self.folder, self.port = binary, Path(folder), port
        self.frozen = set()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.down()

    def synod(self, *words, **limits):
        return run(self.binary, *words, "--dir", self.folder, **limits)

    def create(self, *flags):
        self.synod("up", "--port", self.port, *flags)

    def down(self):
        for member in list(self.frozen):
            self.wake(member)
        if (self.folder / "m1").exists():
            self.synod("down")

    def status(self) -> dict[str, Any]:
        return json.loads(self.describe("--json"))

    def describe(self, *flags):
        """What `synod status` prints. It exits with 1 about a cluster in trouble, and is believed all the same."""
        return run(self.binary, "status", *flags, "--dir", self.folder, good_exits=(0, 1))

    def load(self, *flags: object, **limits: Any) -> dict[str, Any]:
        """Returns the report of `synod load`, which fails unless every acknowledged payment is there."""
        return json.loads(self.synod("load", "--json", "--quiet", *flags, **limits))

    def metric(self, member, name):
        """A metric of the member's store."""
        with urllib.request.urlopen(f"http://127.0.0.1:{self.port + STORE_METRICS_OFFSET + member}/metrics") as page:
            return next(float(line.split()[1]) for line in page if line.startswith(f"{name} ".encode()))

    def pids(self, member: int, processes: Sequence[str] = BOTH) -> list[int]:
        return [int((self.folder / f"m{member}/{process}.pid").read_text()) for process in processes]

    def signal(self, member, number, processes=BOTH):
        for pid in self.pids(member, processes):
            os.kill(pid, number)

    def kill(self, member: int, processes: Sequence[str] = BOTH) -> None:
        self.signal(member, signal.SIGKILL, processes)

    def freeze(self, member):
        self.frozen.add(member)
        self.signal(member, signal.SIGSTOP)

    def wake(self, member):
        self.signal(member, signal.SIGCONT)
        self.frozen.discard(member)
