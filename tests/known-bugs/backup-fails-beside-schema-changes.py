"""On MariaDB, `backup create` cannot confirm its backup while schema changes follow each other closely.
The control makes no such changes.

It depends on timing. It takes minutes.
"""

import time

from lib import CONTROL, SYNOD, WORK, must, need, read, spawn, verdict, with_probe

cluster = with_probe()
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v CHAR(32))", "INSERT t SELECT seq, MD5(seq) FROM seq_1_to_200000")
need(cluster.settle(), "the replicas lag")
backup = spawn("backup.out", SYNOD, "backup", "create", "--dir", cluster.dir, "--to", "place")
deadline = time.monotonic() + 120
with cluster.connect() as session:
    while backup.poll() is None and time.monotonic() < deadline:
        must(session, "DO 1" if CONTROL else f"ALTER TABLE probe COMMENT '{time.monotonic()}'")
        time.sleep(0.03)
verdict(backup.poll() != 0, f"it ended with {backup.poll()}: {read(f'{WORK}/backup.out')[-400:]}")
