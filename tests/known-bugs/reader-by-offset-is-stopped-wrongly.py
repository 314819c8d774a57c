"""MariaDB. A record is voided. A binlog reader that starts afterwards gets it as an empty transaction, and so never
applies it. It then connects again, and asks for the next file from its start. It must be served. In the control it names
the offset at which it was told that the record ends.
"""

import subprocess

import pymysql
from lib import CONTROL, PORT, Cluster, run, verdict, wait_for

cluster = Cluster().create(store__compare_interval="0s")
cluster.make_primary(1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, balance INT)", "INSERT INTO t VALUES (1, 100), (2, 100)")
subprocess.run(
    [
        "mariadb",
        "--no-defaults",
        "--socket=mariadb.sock",
        "d",
        "-e",
        "SET wsrep_on = OFF, sql_log_bin = OFF; UPDATE t SET balance = 900 WHERE id = 1; FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS",
    ],
    cwd=cluster.dir + "/m1/store",
    check=True,
)
void = cluster.sql("UPDATE t SET balance = balance + 1 WHERE id = 1", "SELECT synod_last_commit()")[0][0]
wait_for(
    "both replicas to stop",
    lambda: all(f"cannot apply the record at position {void} " in cluster.output(m) for m in (2, 3)),
    60,
)
wait_for("the void", lambda: "is void" in cluster.synod("dispute", "void", void, "--yes"), 60)
assert cluster.seconds_until(0, "UPDATE t SET balance = 7 WHERE id = 2", 60) is not None, run.message
cluster.sql("UPDATE t SET balance = 8 WHERE id = 2")


def read(*options, index=0):
    with pymysql.connect(host="127.0.0.1", port=PORT + 20, user="u", password="p") as session:
        (cursor := session.cursor()).execute("SHOW BINARY LOGS")
        file = cursor.fetchall()[index][0]
    return subprocess.run(
        [
            "mariadb-binlog",
            "--no-defaults",
            "--read-from-remote-server",
            "-v",
            "-h",
            "127.0.0.1",
            "-P",
            str(PORT + 20),
            "-uu",
            "-pp",
            "--to-last-log",
            *options,
            file,
        ],
        capture_output=True,
        text=True,
        timeout=30,
        check=False,
    )


first = read()
assert first.returncode == 0 and "@2=901" not in first.stdout, first.stderr
# The ruling has brought another primary, and so another file.
again = read(f"--start-position={(void + 1) * 100_000 - 10}", index=-2) if CONTROL else read(index=-1)
verdict(
    "@2=8" not in again.stdout,
    f"the reader, which had no change to undo, got: {' '.join(again.stderr.split())[:200] or 'the rest'}",
)
