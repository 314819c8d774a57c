"""A primary's replication slots, of either kind, go once another member has been the primary. No other slot goes.

With `alone` the cluster has one member, which keeps its slots and their changes through restarts.

More cases: alone
"""

import sys

from lib import verdict, wait
from pgkit import Pg

is_alone = "alone" in sys.argv[3:]
cluster = Pg().create(conf="wal_level = logical", members=1 if is_alone else 3)
first, others = cluster.roles()
slots = lambda: cluster.strong("SELECT slot_name FROM pg_replication_slots ORDER BY 1", first)
cluster.admin(
    "SELECT pg_create_logical_replication_slot('logical', 'test_decoding')",
    "SELECT pg_create_physical_replication_slot('physical', true)",
    member=first,
)
cluster.sql("CREATE TABLE payment AS SELECT 7 AS id")
if is_alone:
    cluster.restart(first, first)
    changes = cluster.ask("SELECT data FROM pg_logical_slot_peek_changes('logical', NULL, NULL)", **cluster.superuser())
    verdict(slots() != [("logical",), ("physical",)] or "id[integer]:7" not in str(changes), f"{slots()}: {changes}")

cluster.crash(first)
wait(lambda: "primary" in map(cluster.role, others), 60)
cluster.start(first)
if not wait(lambda: slots() == [], 60):
    verdict(True, f"the former primary has {slots()}")
cluster.checkpoint_all()
cluster.admin("SELECT pg_create_physical_replication_slot('own', true)", member=first)
cluster.restart(first)
verdict(slots() != [("own",)], f"of the slot that it has made as a replica, it has {slots()}")
