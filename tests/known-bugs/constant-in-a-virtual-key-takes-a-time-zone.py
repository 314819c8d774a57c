"""A list of constants in an indexed virtual column is worked out in the time zone of the session that opens the table.

It depends on timing.
"""

from lib import CONTROL, attack, must, run


def check(cluster):
    session = cluster.connect()
    must(session, "SET time_zone = '%s'" % ("+00:00" if CONTROL else "+05:00"))
    column = "IF(UNIX_TIMESTAMP(at) IN (UNIX_TIMESTAMP('2020-01-01 00:00:00'), 5), 1, 0)"
    if run(session, f"CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL, v INT AS ({column}), KEY (v))") == 1235:
        return None
    # These use up the copies of the table that others have opened.
    must(session, *[f"HANDLER t OPEN AS h{i}" for i in range(4)])
    must(session, "INSERT t (id, at) VALUES (1, FROM_UNIXTIME(1577836800))")
    replica = cluster.replicas()[0]
    by_index, by_scan = [
        cluster.ask(f"SELECT id FROM t {how} INDEX (v) WHERE v = 1", replica) for how in ("FORCE", "IGNORE")
    ]
    return by_index != by_scan and f"member {replica} finds {by_index} through the index, and {by_scan} without it"


attack(check)
