"""On MariaDB, a crash inside some plain `CREATE TABLE`s and changes of an index costs that member its rows.

More cases: spatial, online
A replica is killed just as it has run a change of an ordinary table. In the first case the cluster has, in another
database, a partitioned table with a hyphen in its name.
In `spatial` the change is `CREATE SPATIAL INDEX`, and in `online` `ALTER ONLINE TABLE`.

Expected: "A crash inside CREATE, ALTER, RENAME or TRUNCATE TABLE ... or a change of an index costs nothing".
Before the fix: the member gave up all its rows, and was rebuilt.
The control has the same effect with another name, or in another spelling.
"""

from lib import *

CREATE = "CREATE TABLE invoice (id INT PRIMARY KEY, payments INT)"
CASES = dict(
    hyphen=("audit-log", CREATE, CREATE),
    spatial=("audit_log", "CREATE SPATIAL INDEX i ON note (place)", "ALTER TABLE note ADD SPATIAL INDEX i (place)"),
    online=("audit_log", "ALTER ONLINE TABLE note ADD n INT", "ALTER TABLE note ADD n INT, LOCK = NONE"),
)
name, change, harmless = CASES[next((it for it in sys.argv[3:] if it in CASES), "hyphen")]
if CONTROL:
    name, change = "audit_log", harmless

cluster = with_probe(env=killed_at_the_end())
cluster.sql(
    "CREATE DATABASE other",
    f"CREATE TABLE other.`{name}` (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2",
    "CREATE TABLE note (id INT PRIMARY KEY, body TEXT, place POINT NOT NULL)",
    "INSERT INTO note VALUES (1, 'paid', POINT(1, 2))",
)
cluster.rest()
_, (member, _) = cluster.roles()
cluster.arm(member)
cluster.sql(change)
wait_for("the crash", lambda: not cluster.is_armed(member) and not cluster.pid(f"m{member}/store"))
need(cluster.revive(), "the member has not come back")
harm = cluster.harm("SHOW TABLES", "SHOW CREATE TABLE note", "CHECK TABLE note")
verdict(harm, f"after a kill in `{change}`: {harm or 'the member has kept its rows'}")
