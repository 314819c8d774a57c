"""On MariaDB, replicas store their applier as the grantor of a right on a table. No right depends on that column.

Expected: `mysql.tables_priv` names the same grantor on all members. With `control` the grant is on the database.
It is played on request.
"""

from lib import CONTROL, verdict, with_probe

cluster = with_probe()
cluster.sql("CREATE USER clerk", f"GRANT SELECT ON d.{'*' if CONTROL else 'probe'} TO clerk", user=None)
question = "SELECT grantor FROM mysql.tables_priv WHERE user = 'clerk'"
cluster.rest()
found = {cluster.sql(question, member=it, user=None) for it in cluster.members}
verdict(len(found) > 1, f"the members have {found}")
