"""On MariaDB, a snapshot shows no rows after a view has taken its table's name, with no error.

The rows are copied to another table, and `RENAME TABLE` puts a view of that in the first one's place. With the case `replace`,
`CREATE OR REPLACE VIEW` leads an existing view to the copy. At every position the name stands for a sum of 400.

With `nested` that view is read through another.

Expected: 400, or 1412. In the control the copy itself takes the name.

More cases: replace, nested
"""

import sys

from lib import CONTROL, must, run, verdict, with_probe

cluster, found = with_probe(), {}
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, balance INT); CREATE TABLE copy LIKE t",
    "CREATE VIEW current AS SELECT * FROM t; CREATE VIEW newer AS SELECT * FROM copy",
    "CREATE VIEW outermost AS SELECT * FROM current",
    "INSERT t SELECT seq, 100 FROM seq_1_to_4",
)
name, change = "t", f"RENAME TABLE t TO aside, {'copy' if CONTROL else 'newer'} TO t"
if {"replace", "nested"} & set(sys.argv) and not CONTROL:
    name = "outermost" if "nested" in sys.argv else "current"
    change = "CREATE OR REPLACE VIEW current AS SELECT * FROM copy"
sessions = {member: cluster.connect(member) for member in cluster.members}
for session in sessions.values():
    must(session, "BEGIN", "SELECT * FROM probe")
cluster.sql("INSERT copy SELECT * FROM t", change)
for member, session in sessions.items():
    cluster.catch_up(member)
    must(session, "SELECT * FROM probe")
    found[member] = run(session, f"SELECT SUM(balance) FROM {name}")
verdict(set(found.values()) - {((400,),), 1412}, f"the members' sums are {found}")
