"""A torn page that its table does not use is taken for damage, and the member throws sound rows away.

A power cut inside CREATE INDEX can leave such a page: the index is undone, and nothing writes the page again. This
script plants it in a stopped replica: the first 4 KiB of a real page, and zeros after that.
"""

import signal
import time

from lib import CONTROL, Cluster, need, verdict, wait

PAGE = 16384
cluster = Cluster().create()
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, c INT)",
    "INSERT t VALUES (1, 1)",
    "CREATE INDEX i ON t (c)",
    "DROP INDEX i ON t",
)
member = cluster.replicas()[0]
cluster.sql("SELECT * FROM t", member=member)
time.sleep(2)
cluster.kill(f"m{member}/store", signal.SIGTERM)
with open(f"{cluster.dir}/m{member}/store/engine/d/t.ibd", "r+b") as file:
    pages = file.read()
    is_free = lambda number: pages[150 + 24 + number // 4] >> (number % 4 * 2) & 1
    number = need(next(filter(is_free, range(4, len(pages) // PAGE)), None), "the table has no free page")
    if not CONTROL:
        file.seek(number * PAGE)
        file.write(pages[3 * PAGE : 3 * PAGE + 4096].ljust(PAGE, b"\0"))
cluster.synod("up")
said = wait(lambda: cluster.alarms().get(member), 15)
verdict(said, f"page {number} is free, and member {member} said: {said or 'nothing of damage'}")
