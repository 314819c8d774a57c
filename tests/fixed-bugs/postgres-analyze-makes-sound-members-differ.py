"""On PostgreSQL, sound members are said to differ while a job fills, empties and analyzes its work tables over and over.
`ANALYZE` and `VACUUM` change `pg_class.reltuples` in place, with no new row version. So a page's sum can come back, and three looks can
agree by chance. The control does the same work without `ANALYZE`.

Expected: `synod verify` never finds a difference, and no member gives its rows up.
It depends on timing. It takes minutes.
"""

import threading
import time

from lib import CONTROL, verdict, wait
from pgmember import GAVE_UP, Members

TABLES = 4
cluster = Members().create(store__compare_interval="1s")
# The views put the tables on different pages of pg_class.
for table in range(TABLES):
    cluster.sql(
        f"CREATE TABLE work{table} (n int);" + "".join(f"CREATE VIEW v{table}_{it} AS SELECT 1;" for it in range(50))
    )


STEPS = ["INSERT INTO # VALUES (1)", "ANALYZE #", "DELETE FROM #", "ANALYZE #"][:: 2 if CONTROL else 1]


def job(tables):
    while True:
        cluster.ask(*[";".join(step.replace("#", f"work{it}") for it in tables) for step in STEPS] * 100)


for first in range(4):
    threading.Thread(target=job, args=(range(first, TABLES, 4),), daemon=True).start()
began, tries, said = time.monotonic(), 0, ""
while time.monotonic() - began < 120 and "differ" not in said and not cluster.saying("members differ"):
    said, tries = cluster.synod("verify"), tries + 1
differ = "differ" in said or cluster.saying("members differ")
gave_up = wait(lambda: cluster.saying(GAVE_UP), 15 if differ else 0)
verdict(differ, f"try {tries}: gave up their rows: {gave_up}; {said}; {cluster.alarms()}")
