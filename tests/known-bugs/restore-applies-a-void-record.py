"""The archiver is down while a record is voided, and `synod dispute void` does not say that the archive lacks the
ruling. A restore then applies the record without a word. It counts as gone if the command names the place, or the
restore is refused or leaves the record out.
"""

import time

from lib import CONTROL, PORT, Cluster, need, verdict, wait

cluster = Cluster().create("--set", "store.compare_interval=0s")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, balance INT)")
archiver = cluster.follow("place")
cluster.backup("place")
# Both replicas get a row that is in the way, so the record itself fits the backup.
primary = cluster.primary()
for member in {1, 2, 3} - {primary}:
    cluster.sql("SET wsrep_on = OFF, sql_log_bin = OFF", "INSERT d.t VALUES (1, 0)", member=member, user=None)
time.sleep(2.5)  # until InnoDB has flushed those rows
position = cluster.sql("INSERT t VALUES (1, 500)", "SELECT synod_last_commit()")[0][0]
need(wait(lambda: cluster.status()["archives"][0]["archived"] >= position), "the record was not archived")
if not CONTROL:
    archiver.kill()
said = need(
    wait(lambda: (result := cluster.command("dispute", "void", position, "--yes"))[0] == 0 and result[1]),
    "it could not be voided",
)
time.sleep(8)
advice = " ".join(cluster.status()["advice"])
restored = Cluster("restored", PORT + 50)
status, output = restored.restore("place")
rows = restored.up().sql("SELECT * FROM t") if status == 0 else ()
is_told = "/place" in said + advice
verdict(
    rows and not is_told,
    f"the restore has the void rows {rows}; the ruling and status {'name' if is_told else 'do not name'} the archive",
)
