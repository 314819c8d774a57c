"""Of two voters, a primary whose clock is behind makes `restore --time` include a later mistake.

Steps, on the row store: the primary's clock stays 25 s behind. Pay, note the time, delete the accounts, and restore to that time.
A standby's clock is right too, but it has no vote. With `alone` there is none, which is a known issue.
Expected: the balance is 70, or the time is refused. With `control` no clock is wrong.
It is played on request.
"""

import datetime

from lib import *
from wrongclocks import CLOCK

place, layout = f"{WORK}/place", [] if "alone" in sys.argv else ["--standbys", 1]
cluster = Cluster().create("--lease", "3s", *layout, members=2, engine="rowstore", env=preloading(CLOCK, OFFSET=-25))
if not CONTROL:
    write(cluster.config(cluster.primary()) + ".wrong", "")
cluster.follow(place)
cluster.sql(*ACCOUNTS.split("; "))
cluster.backup(place)
# The log nodes compare their clocks every ten seconds.
time.sleep(12)
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
time.sleep(4)
noted = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(3)
cluster.sql("DELETE FROM account")
time.sleep(25)
cluster.sql("INSERT INTO account VALUES (9, 9)")
cluster.wait_for_the_archive()
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(place, "--time", noted)
need(not (CONTROL and status), said)
balance = None if status else restored.up().sql("SELECT balance FROM account WHERE id = 1")
verdict(balance not in (None, ((70,),)), f"the restore to {noted} exits with {status} and has {balance}, of 70")
