"""One disk of three loses one page's last write on MariaDB. The member serves it, and as the primary it pays twice.

A payment empties an account. The old page is put back on a replica, in place and under the file's own time.
After a switchover to that member, the same guarded payment is sent again.

Expected: guarantee 3 covers a damaged disk, so the balance is 0 and the payment is declined.
Seen: the old balance, a second acknowledged payment, and then no writes until an operator voids it or trusts the wrong
member. The control leaves the page alone.
"""

import os
import signal

from lib import ACCOUNTS, CONTROL, PAGE, verdict, wait, with_probe

PAY = "UPDATE account SET balance = balance - 100 WHERE id = 1 AND balance >= 100; SELECT ROW_COUNT()"
cluster = with_probe()
cluster.sql(ACCOUNTS)
member = cluster.replicas()[0]
path = f"{cluster.dir}/m{member}/store/engine/d/account.ibd"
cluster.catch_up(member)
cluster.restart(member)
with open(path, "rb") as file:
    old = file.read()[3 * PAGE : 4 * PAGE]
cluster.sql(PAY)
cluster.catch_up(member)

cluster.kill(f"m{member}/store", signal.SIGTERM)
before = os.stat(path)
if not CONTROL:
    with open(path, "r+b") as file:
        file.seek(3 * PAGE)
        file.write(old)
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
cluster.start(member, parts=["store"])
if wait(lambda: cluster.role(member), 90):
    cluster.make_primary(member)
balance, paid = cluster.script("SELECT balance FROM account WHERE id = 1", PAY)
is_wrong = balance == ((100,),) or paid == ((1,),)
verdict(is_wrong, f"the empty account has {balance}, and a payment changes {paid} rows; then: {cluster.harm()}")
