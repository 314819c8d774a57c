"""rebuild-takes-a-standbys-wrong-row.py, on PostgreSQL. There the wrong row then reaches every member, with no dispute.

Steps: two full members, a log-only one and a standby. Failing memory changes a value on the standby. The replica loses its rows, is
rebuilt, and becomes the primary. A payment changes another row of that page.
Expected: all voters read 100. With `control` the standby is down during the rebuild.
"""

from toolskit import *

cluster = Postgres().create("--lease", "3s", "--log-only", 1, "--standbys", 1, members=2, store__max_connections=50)
cluster.sql(
    "CREATE TABLE invoice (id int PRIMARY KEY, body text)", "INSERT INTO invoice VALUES (1, 'amount=100;'), (2, '')"
)
amount = lambda member: wait_for("a read", lambda: cluster.sql("SELECT body FROM invoice WHERE id = 1", member=member))[
    0
][0]
# The page must be dirty there, and nothing may send its image again.
cluster.sql(
    "VACUUM FREEZE invoice",
    "CHECKPOINT",
    "INSERT INTO invoice VALUES (3, '')",
    "SELECT * FROM invoice",
    **cluster.superuser(),
)
wait_for("the standby", lambda: len(cluster.sql("SELECT * FROM invoice", member=4)) == 3)
time.sleep(2)
with cluster.connect(4) as session:
    pid = session.execute("SELECT pg_backend_pid()").fetchone()[0]
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in filter(lambda it: " rw-s " in it, read(f"/proc/{pid}/maps").splitlines()):
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            with contextlib.suppress(OSError):
                memory.seek(start)
                for found in re.finditer(b"amount=100;", memory.read(end - start)):
                    memory.seek(start + found.start()), memory.write(b"amount=900;")
need(amount(4) == "amount=900;", "the row has not gone wrong")
cluster.sql("CHECKPOINT", **cluster.superuser())
time.sleep(2)
need(amount(4) == "amount=900;", "the row is not wrong")
primary, (replica,) = cluster.primary(), cluster.replicas()
if CONTROL:
    cluster.crash(4)
cluster.lose_rows(replica)
cluster.start(replica, parts=["store"])
cluster.must("member", "wait", replica)
cluster.make_primary(replica)
wait_for("a payment", lambda: cluster.sql("UPDATE invoice SET body = 'paid' WHERE id = 2 RETURNING 1"))
wait_for("the former primary", lambda: cluster.sql("SELECT 1 FROM invoice WHERE body = 'paid'", member=primary))
seen = [amount(it) for it in (1, 2)]
verdict(
    set(seen) != {"amount=100;"},
    f"the voters read {seen}; status is {cluster.status()['health']}; verify: {last_line(cluster.synod('verify'))}",
)
