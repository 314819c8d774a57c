"""A restore replays later schema changes under the options of the backup's time, and so computes other amounts.

Steps, on MariaDB: back up. Set `div_precision_increment` and `default_week_format` on all members, by "Changing a setting". Add columns
whose defaults depend on them. Restore the end.
Expected: the same rows as the cluster, or a refusal.
With `control` the setting is changed before the backup. With `rebuild`, the setting is changed after the `ALTER`, and a replica that
has lost its rows replays the log. With `unconfirmed`, a sound backup is taken after both, and the restore rejects it for such a replay.
With `confirmed` it does so although the members have confirmed that backup.
It is played on request.
"""

from toolskit import *

cluster = Cluster().create("--lease", "3s", cnf="wait_timeout = 600")
cluster.follow(PLACE)
cluster.sql(
    "CREATE TABLE loan (id INT PRIMARY KEY, cents BIGINT, due DATE)", "INSERT loan VALUES (1, 100, '2027-01-03')"
)


def change():
    write(
        cluster.dir + ".cnf", "[mariadbd]\nwait_timeout = 600\ndiv_precision_increment = 12\ndefault_week_format = 3\n"
    )
    primary, replicas = cluster.roles()
    cluster.restart(*replicas, primary)


is_late = case("unconfirmed") or case("confirmed")
if CONTROL:
    change()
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
