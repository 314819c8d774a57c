"""On MariaDB under `completion_type = RELEASE`, the recipe "one round trip" reconnects for ever, and never pays.

Expected: a payment, or an error. Happens: its first `ROLLBACK` closes each new connection. With `control` the setting is left alone.
"""

import runpy
import threading
from pathlib import Path

from lib import ACCOUNTS, CONTROL, Cluster, must, verdict, wait

recipes = runpy.run_path(Path(__file__).resolve().parents[2] / "examples/commits.py")

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
opened = []


def connect():
    # PyMySQL commits behind an `init_command`, which would close the connection before the recipe had it.
    opened.append(cluster.connect())
    must(opened[-1], "DO 0" if CONTROL else "SET completion_type = 'RELEASE'")
    return opened[-1]


recipe = recipes["OneRoundTrip"](connect)
payer = threading.Thread(target=recipe.commit_once, args=["UPDATE account SET balance = 70 WHERE id = 1"], daemon=True)
payer.start()
wait(lambda: not payer.is_alive() or len(opened) > 3, 60)
balance = cluster.sql("SELECT balance FROM account WHERE id = 1")[0][0]
verdict(payer.is_alive() or balance != 70, f"it has opened {len(opened)} connections, and the balance is {balance}")
