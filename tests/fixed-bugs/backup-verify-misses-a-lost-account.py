"""A MariaDB member loses an account between two backups, and a configured user once had its name.
`backup verify` passes both. The control's account has another name.

It is played on request.
"""

from lib import CONTROL, Cluster, synod, user_entry, verdict

entry, name = user_entry("former", "p"), "other" if CONTROL else "former"
cluster = Cluster().create("--lease", "3s", members=1, users=entry)
cluster.configure(lambda text: text.replace(entry, ""))
cluster.sql(f"CREATE USER {name}", user=None)
cluster.follow("place")
cluster.backup("place")
cluster.plant(1, f"DROP USER {name}")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
cluster.backup("place")
cluster.wait_for_the_archive()
status, said = synod("backup", "verify", "--from", "place")
verdict(status == 0, said[-500:])
