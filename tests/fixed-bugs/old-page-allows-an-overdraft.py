"""One disk of three loses one page's last write on MariaDB. The member serves it, and as the primary it pays twice.

A payment empties an account. The old page is put back on a replica, in place and under the file's own time.
After a switchover to that member, the same guarded payment is sent again.

Expected: guarantee 3 covers a damaged disk, so the balance is 0 and the payment is declined.
Seen: the old balance, a second acknowledged payment, and then no writes until an operator voids it or trusts the wrong
member. The control leaves the page alone.

In `crash` the member is killed after it has written the page, and in `file` all of the file then goes back. In `running` the page
goes back under the primary, which then drops it from its cache. In `compressed` the table has pages of 8 KiB.

More cases: crash, file, running, compressed
"""

import os
import signal
import sys

from lib import ACCOUNTS, CONTROL, PAGE, need, verdict, wait_for, with_probe
from lostwrite import write_out

CASE = set(sys.argv[3:])
PAY = "UPDATE account SET balance = balance - 100 WHERE id = 1 AND balance >= 100; SELECT ROW_COUNT()"
cluster = with_probe(cnf="innodb_buffer_pool_size = 8M\ninnodb_old_blocks_time = 0" if "running" in CASE else None)
cluster.sql(ACCOUNTS)
if "compressed" in CASE:
    cluster.sql("ALTER TABLE account ROW_FORMAT = COMPRESSED KEY_BLOCK_SIZE = 8")
size = PAGE // 2 if "compressed" in CASE else PAGE
part = slice(0, None) if "file" in CASE else slice(3 * size, 4 * size)
member = cluster.replicas()[0]
path = f"{cluster.dir}/m{member}/store/engine/d/account.ibd"
cluster.catch_up(member)
cluster.restart(member)
with open(path, "rb") as file:
    old = file.read()[part]
cluster.sql(PAY)
cluster.catch_up(member)

if CASE & {"crash", "file", "running"}:
    write_out(cluster, member)
if "running" in CASE:
    cluster.make_primary(member)
else:
    cluster.kill(f"m{member}/store", signal.SIGKILL if CASE & {"crash", "file"} else signal.SIGTERM)
before = os.stat(path)
if not CONTROL:
    with open(path, "r+b") as file:
        file.seek(part.start)
        file.write(old)
        file.flush()
        os.fsync(file)
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
if "running" in CASE:
    cluster.sql("CREATE TABLE filler (id INT PRIMARY KEY, body TEXT)")
    for start in range(0, 8000, 1000):
        cluster.ask(f"INSERT filler SELECT seq, REPEAT('x', 4000) FROM seq_{start + 1}_to_{start + 1000}")
else:
    cluster.start(member, parts=["store"])
seen = wait_for("an answer", lambda: cluster.sql("SELECT balance FROM account WHERE id = 1", member=member), 120)
if seen == ((0,),):
    need(CONTROL or member in cluster.alarms(), "the member has not read the page")
cluster.make_primary(member)
balance, paid = cluster.script("SELECT balance FROM account WHERE id = 1", PAY)
is_wrong = ((100,),) in (seen, balance) or paid == ((1,),)
verdict(is_wrong, f"the empty account has {balance}, and a payment changes {paid} rows; {cluster.alarms()}")
