"""The documented steps of a fleet fail, in four cases.

`postgres` (the default): `fleet init --engine postgres`, `fleet export`, and `fleet up --host --create`, as the first prints.
  Seen: no member can be created, since the export lacks the founding rows.
`standby`: a standby is added to each of four clusters, on a machine of its own. Then `fleet balance` runs.
  Seen: it picks a standby as a primary, and fails at each try. `fleet drain` fails in the same way at its first try.
`log-only`: a log-only member is added and exported, and `fleet up --host` runs.
  Seen: it also starts a store, which refuses, and so it kills the log node.
`again`: `fleet up --host --create` fails for one cluster, whose port is busy, and says "running this again retries them".
  Seen: run again, it fails for all clusters.

Expected: each command succeeds. With `control` the clusters are row stores with full members, and no port is busy.
It uses 200 ports.

More cases: standby, log-only, again
"""

import socket
import sys

from lib import CONTROL, PORT, WORK, command, need, one_line, succeed, synod, verdict, wait_for

CASE = next((it for it in ("standby", "log-only", "again") if it in sys.argv), "postgres")
HOSTS, FLEET, CLUSTERS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"], f"{WORK}/F", 1 if CASE == "postgres" else 4
command("chmod", "755", WORK)


def deploy(host, *options):
    succeed(synod("fleet", "export", "--dir", FLEET, "--host", host, "--to", f"{WORK}/{host}"))
    return synod("fleet", "up", "--dir", f"{WORK}/{host}", "--host", host, *options)


def judge(result):
    verdict(result[0], f"exit status {result[0]}: {one_line(result[1].replace(WORK, '')[-330:], 330)}")


engine = "postgres" if CASE == "postgres" and not CONTROL else "rowstore"
shape = ["--clusters", CLUSTERS, "--members", 3, "--hosts", ",".join(HOSTS), "--port", PORT, "--lease", "3s"]
succeed(synod("fleet", "init", "--dir", FLEET, "--engine", engine, *shape))
if CASE == "again" and not CONTROL:
    with (
        socket.create_server((HOSTS[0], PORT + 11)),
        socket.create_server((HOSTS[0], PORT + 12)),
        socket.create_server((HOSTS[0], PORT + 13)),
    ):
        need("again" in deploy(HOSTS[0], "--create")[1], "the first try has not failed")
for host in HOSTS:
    if (result := deploy(host, "--create"))[0]:
        judge(result)
is_healthy = lambda: f"{CLUSTERS} healthy" in synod("fleet", "status", "--dir", FLEET)[1]
wait_for("a healthy fleet", is_healthy)
if CASE in ("postgres", "again"):
    judge(result)
for number in range(1, CLUSTERS + 1):
    kind = [] if CONTROL else [f"--{CASE}"]
    succeed(synod("member", "add", 4, "--dir", f"{FLEET}/c00{number}", "--host", "127.0.0.1", "--no-start", *kind))
result = deploy("127.0.0.1")
if CASE == "log-only":
    judge(result)
wait_for("a healthy fleet", is_healthy)
# All primaries go to one machine first, so that there is something to balance.
wait_for(
    "the draining",
    lambda: synod("fleet", "drain", "--dir", FLEET, "--host", ",".join(["127.0.0.1", *HOSTS[1:]]))[0] == 0,
)
wait_for("a healthy fleet", is_healthy)
judge(min(synod("fleet", "balance", "--dir", FLEET) for _ in range(3)))
