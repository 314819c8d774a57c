"""On MariaDB, a member that has yet to pass a failed schema change does not call it `committed`. It still knows of a payment."""

from lib import Cluster, must, need, run, verdict, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, token INT)")
member = cluster.roles()[1][0]
cluster.catch_up(member)
holder, asker, client, ids = cluster.connect(member, user=None), cluster.connect(member), cluster.connect(), []
must(holder, "FLUSH TABLES WITH READ LOCK")
for sql, answer in [
    ("INSERT payment VALUES (1, 1), (2, 1)", ()),
    ("ALTER TABLE payment ADD UNIQUE (token)", 1062),
    ("INSERT payment VALUES (3, 1)", ()),
]:
    ids.append(must(client, "SELECT synod_txn_id()")[0][0])
    need(run(client, sql) == answer, f"{sql} has ended otherwise")


def outcomes():
    return [must(asker, f"SELECT synod_txn_status('{it}')")[0][0] for it in ids]


behind = outcomes()
holder.close()
later = wait_for("the member to catch up", lambda: "pending" not in (found := outcomes()) and found)
expected = (["committed", "pending", "committed"], ["committed", "void", "committed"])
verdict((behind, later) != expected, f"the member said {behind} while it lagged, and then {later}")
