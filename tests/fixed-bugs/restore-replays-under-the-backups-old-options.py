"""A restore replays later schema changes under the options of the backup's time, and so computes other amounts.

Steps, on MariaDB: back up. Set `div_precision_increment` and `default_week_format` on all members, by "Changing a setting". Add columns
whose defaults depend on them. Restore the end.
Expected: the same rows as the cluster, or a refusal. If a member refuses the setting, it is taken back, and the rest goes on.
With `control` the cluster has the setting from its founding. With `rebuild`, the setting is changed after the `ALTER`, and a replica that
has lost its rows replays the log. With `unconfirmed`, a sound backup is taken after both, and the restore rejects it for such a replay.
With `confirmed` it does so although the members have confirmed that backup.
It is played on request.

More cases: rebuild, unconfirmed, confirmed
"""

import signal

from toolskit import *

CHANGED = "wait_timeout = 600\ndiv_precision_increment = 12\ndefault_week_format = 3"
cluster = Cluster().create("--lease", "3s", cnf=CHANGED if CONTROL else "wait_timeout = 600")
cluster.follow(PLACE)
cluster.sql(
    "CREATE TABLE loan (id INT PRIMARY KEY, cents BIGINT, due DATE)", "INSERT loan VALUES (1, 100, '2027-01-03')"
)


def change():
    former = read(cluster.dir + ".cnf")
    write(cluster.dir + ".cnf", f"[mariadbd]\n{CHANGED}\n")
    primary, replicas = cluster.roles()
    for member in (*replicas, primary):
        cluster.kill(f"m{member}/store", signal.SIGTERM)
        cluster.start(member, parts=["store"])
        is_refused = lambda: "default_week_format = 0" in cluster.output(member) and not cluster.pid(f"m{member}/store")
        wait_for("the member", lambda: is_refused() or cluster.role(member))
        if is_refused():
            write(cluster.dir + ".cnf", former)
            cluster.start(member, parts=["store"])
            return cluster.roles()
        cluster.roles()


is_late = case("unconfirmed") or case("confirmed")
if not is_late:
    cluster.backup(PLACE)
if not (CONTROL or case("rebuild") or is_late):
    change()
cluster.sql("ALTER TABLE loan ADD daily DECIMAL(20, 12) DEFAULT (cents / 365)")
cluster.sql("ALTER TABLE loan ADD week INT DEFAULT (WEEK(due))")
here = cluster.sql("SELECT * FROM loan")
if case("rebuild"):
    change()
    member = cluster.roles()[1][0]
    cluster.lose_rows(member)
    cluster.start(member, parts=["store"])
    there = wait_for("the member", lambda: cluster.sql("SELECT * FROM loan", member=member))
    verdict(here != there, f"the cluster has {here}, and the rebuilt member {there}")
if is_late:
    change()
    cluster.must("backup", "create", "--to", PLACE, *["--no-compare"] * case("unconfirmed"))
cluster.wait_for_the_archive()
verified = synod("backup", "verify", "--from", PLACE)[0]
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(PLACE)
there = here if status else restored.up().sql("SELECT * FROM loan")
verdict(
    here != there,
    f"verify exits with {verified}, and restore with {status}; the cluster has {here}, and the restore {there}",
)
