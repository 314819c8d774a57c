"""A read-only user with binlog = true is renamed by the machine's owner. It then makes a trigger that refuses every
payment.
"""

import contextlib

from lib import ACCOUNTS, CONTROL, Cluster, SetupFailed, run, user_entry, verdict

cluster = Cluster().create()
cluster.sql(ACCOUNTS)
cluster.configure(lambda text: text + user_entry("ann", "secret", 'access = "read-only"\nbinlog = true'))
name = "ann"
with contextlib.suppress(SetupFailed):
    if not CONTROL:
        cluster.sql("RENAME USER ann TO bob", member=cluster.roles()[0], user=None)
        name = "bob"
with cluster.connect(0, name, "secret") as session:
    made = run(session, "CREATE TRIGGER no BEFORE UPDATE ON account FOR EACH ROW SIGNAL SQLSTATE '45000'")
paid = cluster.ask("UPDATE account SET balance = 7 WHERE id = 1")
verdict(made == (), f"CREATE TRIGGER by the read-only user gave {made or 'OK'}, and a payment then {paid or 'OK'}")
