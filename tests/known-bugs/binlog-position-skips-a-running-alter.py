"""While an ALTER TABLE runs, SHOW MASTER STATUS already lies beyond it, and reads still show the old table. A reader
that notes the position and then reads in an ordinary transaction has the change in neither. (WITH CONSISTENT SNAPSHOT
waits, and is safe.)

It depends on timing.
"""

import threading

from lib import CONTROL, PORT, Cluster, command, must, need, run, succeed, verdict, wait

CHANGE = (
    "ALTER TABLE t ADD fee INT FIRST, ADD CHECK (" + "SHA2(" * 40 + "memo" + ", 512)" * 40 + " <> ''), ALGORITHM = COPY"
)


cluster = Cluster().create(members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, memo CHAR(200))", "INSERT t SELECT seq, MD5(seq) FROM seq_1_to_200000")
change = threading.Thread(target=cluster.sql, args=("SET max_statement_time = 600", CHANGE))
reader = cluster.connect(20)
if not CONTROL:
    change.start()
    need(
        wait(lambda: cluster.sql("SELECT 1 FROM information_schema.processlist WHERE state = 'copy to tmp table'")),
        "the change was too quick",
    )
gtid = run(reader, "SELECT @@gtid_binlog_pos")[0][0]
file, offset, *_ = run(reader, "SHOW MASTER STATUS")[0]
in_snapshot = "fee" in must(reader, "BEGIN", "SELECT * FROM t LIMIT 1", "SHOW CREATE TABLE t")[0][1]
CONTROL and change.start()
change.join()
cluster.sql("INSERT t VALUES (5, 0, '')")
stream = succeed(
    command(
        "mariadb-binlog", "-R", "-h127.0.0.1", f"-P{PORT + 20}", "-uu", "-pp", "-v", f"--start-position={offset}", file
    )
)
need("INSERT INTO" in stream, stream[-500:])
in_stream = "ADD fee" in stream
verdict(
    not in_snapshot and not in_stream,
    f"after position {gtid}: the new column is in the snapshot: {in_snapshot}; in the stream: {in_stream}",
)
