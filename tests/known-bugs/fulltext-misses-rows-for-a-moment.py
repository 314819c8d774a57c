"""On MariaDB, a search can miss committed rows at the moment at which InnoDB saves their words. It needs no fault.

In the control too few words are written for InnoDB to save any.

It depends on timing.
"""

import threading
import time

from lib import CONTROL, Cluster, must, verdict

WORDS = 1 if CONTROL else 5000
cluster = Cluster().create(members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, t MEDIUMTEXT, FULLTEXT (t))")
deadline, committed, missed = time.monotonic() + (10 if CONTROL else 120), [], []


def goes_on():
    return not missed and time.monotonic() < deadline


def search():
    with cluster.connect() as session:
        while goes_on():
            for row in committed[-1:]:
                if not must(session, f"SELECT id FROM t WHERE MATCH (t) AGAINST ('word{row}')"):
                    missed.append(row)


readers = [threading.Thread(target=search) for _ in range(4)]
for reader in readers:
    reader.start()
while goes_on():
    row = len(committed)
    cluster.sql(f"INSERT t SELECT {row}, CONCAT('word{row} ', GROUP_CONCAT(MD5(seq))) FROM seq_1_to_{WORDS}")
    committed.append(row)
    time.sleep(0.3)
for reader in readers:
    reader.join()
verdict(missed, f"of {len(committed)} committed rows, searches have missed {missed or 'none'}")
