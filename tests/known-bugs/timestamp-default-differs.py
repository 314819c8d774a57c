"""Without `explicit_defaults_for_timestamp`, any ALTER of a table that has a `TIMESTAMP NOT NULL` without a default
gives that column `DEFAULT NOW() ON UPDATE NOW()` on some members and not on others. One member is then rebuilt, or all
writes stop.

It depends on timing.
"""

from lib import CONTROL, Cluster, verdict, wait

cluster = Cluster().create()
for attempt in range(1, 21):
    cluster.sql("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, c INT, d TIMESTAMP NOT NULL, KEY i (c))")
    change = "ALTER TABLE t ADD x INT" if attempt % 2 else "DROP INDEX i ON t"
    answer = cluster.script(f"SET explicit_defaults_for_timestamp = {int(CONTROL)}", change)[1]
    if stopped := wait(lambda: cluster.saying("left other definitions"), 1):
        verdict(True, f"try {attempt}: `{change}` gave {answer or 'OK'}, and members {stopped} got another definition")
verdict(False, "all members had the same definition after 20 changes")
