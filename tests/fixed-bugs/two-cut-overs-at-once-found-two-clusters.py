"""Two runs of `synod cut-over` that wait for one restart both close a PostgreSQL server, and two clusters take writes.

Two clusters have been laid out from one server before either was started.
The command has been started for each. Both ask for the restart, since each
takes the progress of the shared slot for its own. The second one's link stalls for three seconds after its last check, and it
then overwrites the first one's closing.

Expected: exactly one cluster takes writes. With `control` the second run begins once the first has ended.
"""

import os
import time

import moving
from lib import CONTROL, PORT, SYNOD, WORK, need, read, spawn, succeed, verdict, wait, wait_for
from moving import OldPostgres, Relay, as_app
from postgres import Postgres

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
first, result = old.lay_out(members=1)
succeed(result)
old.sql("DROP ROLE u, synod_tools")
moving.Postgres = lambda name: Postgres(name, PORT + 100)
second, result = old.lay_out(name="second", members=1)
succeed(result)
old.start_members(first)
need(old.has_caught_up(1), "the member does not follow")
old.start_members(second)
old.cluster = first
Relay().see = lambda request: b"ALTER SYSTEM SET default" in request and time.sleep(3)
if CONTROL:
    succeed(old.hand_over())
ends = ("--dir", second.dir, "--server", f"127.0.0.1:{Relay.PORT}", "--user", "postgres")
command = spawn("second.out", SYNOD, "cut-over", *ends, env={**os.environ, "PGPASSWORD": "secret"})
wait_for("the command", lambda: command.poll() is not None or "Now restart" in read(f"{WORK}/second.out"))
status, _ = old.hand_over()
command.wait(120)
one = wait(lambda: as_app(first, "INSERT INTO payment VALUES (1)", "TABLE payment"), 60)
other = wait(lambda: as_app(second, "INSERT INTO payment VALUES (2)", "TABLE payment"), 20)
verdict(
    bool(one) == bool(other) or (CONTROL and not one),
    f"one cluster has {one} and the other {other}; the runs end with {status} and {command.poll()}",
)
