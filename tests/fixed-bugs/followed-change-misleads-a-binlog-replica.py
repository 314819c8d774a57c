"""A binlog replica that is seeded before the cut-over differs in silence after a change that `synod follow` has passed on.

The old server copies a table in a session with its own `time_zone`. The replica's key on a virtual column then misses a row.
Expected: the replica answers as the cluster does, or something stops. With `control` the session keeps the server's settings.
It is played on request.
"""

from toolskit import *

QUERY = "SELECT id FROM d.fee FORCE INDEX (day) WHERE day = '2020-01-01'"
old = OldMariaDB()
old.sql(
    "CREATE TABLE d.fee (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)), KEY (day))",
    "INSERT d.fee (id, at) VALUES (1, '2020-01-01 23:00')",
)
cluster = old.adopt()
replica = Stock("replica", "--replicate-wild-do-table=d.%")
source = ["--no-defaults", "-h127.0.0.1", f"-P{PORT + 20}", "-uu", "-pp"]
seed = succeed(command("mariadb-dump", *source, "--single-transaction", "--master-data=2", "--gtid", "-B", "d"))
succeed(command("mariadb", "--no-defaults", f"-S{replica.socket}", "--password=", input=seed))
replica.sql(re.findall(r"SET GLOBAL gtid_slave_pos='.*'", seed)[-1])
replica.replicate(cluster)
must(old.login(), "DO 0" if CONTROL else "SET time_zone = '+02:00'", "ALTER TABLE fee ADD due INT, ALGORITHM = COPY")
status, said = old.cut_over(60)
if status:
    need("time zone" in said, said)
    verdict(False, "following has stopped at the change")
last = cluster.commit("INSERT fee (id) VALUES (2)")
wait_for("the replica", lambda: replica.position() >= last)
answers = cluster.sql(QUERY), replica.sql(QUERY)
verdict(answers[0] != answers[1], f"the cluster answers {answers[0]}, and its replica {answers[1]}")
