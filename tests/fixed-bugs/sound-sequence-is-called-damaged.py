"""A sequence whose file has the older `crc32` checksums is called damaged, so no backup of its cluster can be restored.

`synod check` advises to keep the old server's `innodb_checksum_algorithm = crc32` in the options file. This cluster has that.
With `adoption`, a stock server with that setting and a sequence is adopted instead, which is refused in the same words.

Expected: the restore, or the adoption, succeeds. The control has the default checksums.

More cases: adoption
"""

import sys

from lib import CONTROL, PORT, WORK, Cluster, Stock, verdict

SETTING = f"innodb_checksum_algorithm={'full_crc32' if CONTROL else 'crc32'}"
if "adoption" in sys.argv:
    old = Stock("old", f"--{SETTING}")
    old.sql("CREATE DATABASE d", "CREATE SEQUENCE d.s NOCACHE")
    status, said = Cluster().adopt(old.backup("backup"), members=1)
    verdict(status, said if status else "it was adopted")
cluster = Cluster().create("--lease", "3s", cnf=SETTING)
cluster.sql("CREATE SEQUENCE s NOCACHE", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (NEXTVAL(s))")
cluster.backup(f"{WORK}/archive")
status, said = Cluster("restored", PORT + 50).restore(f"{WORK}/archive")
verdict(status, f"`backup create` succeeded, and the restore ended with {status}: {said[-300:]}")
