"""An ALTER DATABASE of a database that does not exist fails, and leaves its comment in the primary's cache alone.

Once that database is made, the comparison outvotes the healthy primary. If it is altered first, both replicas stop, and
so do writes.
"""

from lib import ACCOUNTS, CONTROL, Cluster, one_line, run, verdict, wait

cluster = Cluster().create(store__compare_interval="2s")
cluster.sql(ACCOUNTS)
primary, _ = cluster.roles()
seen = []
for name, then in [("shop", "DO 0"), ("bank", "ALTER DATABASE bank CHARACTER SET latin1")]:
    primary, _ = cluster.roles()
    if not CONTROL:
        cluster.ask(f"ALTER DATABASE {name} COMMENT 'too early'")
    cluster.sql(f"CREATE DATABASE {name}; {then}")
    if wait(
        lambda: cluster.ask("UPDATE account SET balance = balance + 1") == 1040 and "cannot apply" in run.message, 6
    ):
        seen.append("after a further ALTER DATABASE, all writes get 1040: " + one_line(run.message, 120))
    elif cluster.kept(primary):
        seen.append("after CREATE DATABASE, the primary was outvoted")
verdict(bool(seen), "; ".join(seen) or one_line(cluster.synod("verify")))
