"""`synod cut-over` hands over a PostgreSQL server that is already "closed for good", so two clusters take writes.

The operator lays out a cluster, and then another from the same server (which takes dropping a role), and
then starts both. They share the slots, so only
one follows. After its cut-over the slots are free, and the other catches up. The command is now run with the other's folder.

Expected: it refuses, since that server was closed for another cluster. The control repeats it with the right folder.
"""

import moving
from lib import CONTROL, PORT, need, succeed, verdict, wait, wait_for
from moving import OldPostgres, as_app
from postgres import Postgres

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
first, result = old.lay_out(members=1)
succeed(result)
Postgres.LOGIN = ("--user", "u2", "--password", "p")
old.sql("DROP ROLE synod_tools")
moving.Postgres = lambda name: Postgres(name, PORT + 100)
second, result = old.lay_out(name="second", members=1)
succeed(result)
old.start_members(first)
need(old.has_caught_up(1), "the member does not follow")
old.start_members(second)
old.cluster = first
succeed(old.hand_over())
one = wait_for("the cluster", lambda: as_app(first, "INSERT INTO payment VALUES (1)", "TABLE payment"))
old.cluster = first if CONTROL else second
status, said = old.hand_over()
other = wait(lambda: as_app(second, "INSERT INTO payment VALUES (2)", "TABLE payment"), 15)
verdict(other, f"one cluster has {one} and the other {other}; the command ends with {status}: {said}")
