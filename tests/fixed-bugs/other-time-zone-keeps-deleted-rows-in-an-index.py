"""One MariaDB replica is restarted with another `default_time_zone`. A table has an index on a virtual column that depends on the zone.

A row is then deleted. No member may show it. The control restarts the member with the same zone.
If the member refuses that zone, it must serve again in the former one, and take the new one once the index is dropped.
"""

import signal

from lib import CONTROL, failed, verdict, wait_for, with_probe, write

cluster = with_probe(cnf="default_time_zone = '+00:00'")
_, (victim, _) = cluster.roles()
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, a TIMESTAMP NULL, v INT AS (HOUR(a)) VIRTUAL, KEY (v))",
    "INSERT INTO t (id, a) VALUES (1, '2020-01-01 01:00'), (2, '2020-01-01 02:00')",
)
cluster.catch_up(victim)


def restart_in(zone):
    write(cluster.dir + ".cnf", f"[mariadbd]\ndefault_time_zone = '{zone}'\n")
    cluster.kill(f"m{victim}/store", signal.SIGTERM)
    cluster.start(victim, parts=["store"])


restart_in("+00:00" if CONTROL else "+05:00")
is_refused = lambda: "drop the index" in cluster.output(victim) and not cluster.pid(f"m{victim}/store")
wait_for("the member", lambda: is_refused() or cluster.role(victim))
if is_refused():
    restart_in("+00:00")
cluster.roles()
cluster.sql("DELETE FROM t WHERE id = 1")
seen = {it: cluster.ask("SELECT id FROM t FORCE INDEX (v) WHERE v >= 0", it) for it in cluster.members}
cluster.sql("ALTER TABLE t DROP KEY v")
cluster.catch_up(victim)
restart_in("+05:00")
cluster.roles()
is_wrong = any(failed(it) or (1,) in it for it in seen.values()) or cluster.alarms()
verdict(is_wrong, f"after row 1 was deleted: {seen}; {cluster.alarms()}")
