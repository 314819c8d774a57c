"""On MariaDB under `completion_type = CHAIN`, each payment by the recipe "one round trip" reads `unclear`.

So a lost answer cannot be settled. Expected: `committed`. With `control` the setting is left alone.
"""

import runpy
from pathlib import Path

from lib import ACCOUNTS, CONTROL, Cluster, verdict

recipes = runpy.run_path(Path(__file__).resolve().parents[2] / "examples/commits.py")

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
setting = None if CONTROL else "SET completion_type = CHAIN"
recipe = recipes["OneRoundTrip"](lambda: cluster.connect(init_command=setting))
ids = [recipe.commit_once("UPDATE account SET balance = balance - 1 WHERE id = 1") for _ in range(3)]
recipe.close()
statuses = [cluster.sql(f"SELECT synod_txn_status('{it}')")[0][0] for it in ids]
verdict(set(statuses) != {"committed"}, f"three payments read {statuses}")
