"""A member is promoted amid a spread restart point, and `archive_timeout` has its checkpointer insert a record before that ends.

The promotion has raised the point for whole pages, which the checkpointer takes up with that record.
Expected: as the restart point ends, the WAL from which the member would replay is still there.
It is played on request.
"""

from lib import need, verdict, wait_for
from pgmember import Members

CONF = "checkpoint_timeout = 30s\nlog_checkpoints = on\narchive_timeout = 1s\nautovacuum = off"
cluster = Members().create(conf=CONF)
_, (member, _) = cluster.roles()


def as_superuser(sql, at=0):
    return cluster.sql(sql, member=at, **cluster.superuser())


def is_in_restart_point():
    said = cluster.output(member)
    return said.rfind("restartpoint starting: time") > said.rfind("restartpoint complete")


as_superuser("CHECKPOINT")
cluster.sql("CREATE TABLE payment AS SELECT ''::CHAR(1000) FROM generate_series(1, 7000)")
wait_for("the member's own restart point", is_in_restart_point, 90)
for _ in range(3):
    cluster.sql("INSERT INTO payment VALUES ('')")
    as_superuser("SELECT pg_switch_wal()")
cluster.must("switchover", "--to", member)
wait_for("a payment", lambda: cluster.sql("INSERT INTO payment VALUES ('')") == [])
need(is_in_restart_point(), "the restart point has ended too soon")
wait_for("its end", lambda: not is_in_restart_point(), 90)
needed, oldest = as_superuser(
    "SELECT substr(redo_wal_file, 9), (SELECT min(substr(name, 9)) FROM pg_ls_waldir() WHERE length(name) = 24) "
    "FROM pg_control_checkpoint()",
    member,
)[0]
verdict(oldest > needed, f"replay would begin in segment {needed}, and the oldest is {oldest}")
