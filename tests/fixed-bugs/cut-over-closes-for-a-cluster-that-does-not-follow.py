"""`synod cut-over` closes a PostgreSQL server for a cluster that cannot follow it, and then refuses the one that has followed.

The operator lays a cluster out, and then another from the same server, with the `DROP ROLE` that the command advises. The first
still runs, and holds the slot that both share. The command is run for the second, and takes the first's progress for the second's.

Expected: some side takes writes in the end, with all payments. With `control` the first is stopped before the second is laid out.
"""

import moving
from lib import CONTROL, PORT, WORK, need, one_line, read, succeed, verdict, wait
from moving import as_app, followed_postgres, last_words
from postgres import Postgres

old, first = followed_postgres()
if CONTROL:
    first.power_off(1)
moving.Postgres = lambda name: Postgres(name, PORT + 100)
second, (status, said) = old.lay_out(name="second", members=1)
if status and "role" in said:
    old.sql("DROP ROLE u, synod_tools")
    second, (status, said) = old.lay_out(name="second", members=1)
if status:
    need("slot" in said.partition("error:")[2], said)
    verdict(False, said)
old.start_members(second)
for number in range(3):
    old.sql(f"INSERT INTO payment VALUES ({number})", "SELECT pg_switch_wal()", "CHECKPOINT")
    need(old.has_caught_up(1), "no member follows")


def takes_writes(cluster):
    return wait(lambda: len(as_app(cluster, "UPDATE payment SET id = id RETURNING id")) == 3, 15)


command = old.begin_cut_over()
if command.poll() is not None:
    verdict(False, read(f"{WORK}/cut-over.out"))
succeed(old.restart_as_standby())
if takes_writes(second):
    verdict(False, "the second cluster has taken over")
closing = read(f"{WORK}/cut-over.out").splitlines()[-1]
need("closed for good" in closing, closing)
command.kill()
first.kill("m1/store")
if takes_writes(second):
    verdict(False, "the second cluster has taken over once the first was stopped")
first.start(1, parts=["store"])
old.cluster = first
status, said = old.hand_over()
verdict(
    status or not takes_writes(first),
    f"for the second: {closing}; its store: {last_words(second)}; for the first: {one_line(said)}",
)
