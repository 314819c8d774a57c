"""On the row store, a strong session is told that an acknowledged table or column does not exist.

More cases: table, database, locking
A table is made anew with another column while the replicas lag, and a query of that column is prepared at the readers' port.
In `table` and `database`, what is prepared or chosen is new, and the lag outlasts `synod_wait_ms`.
In `locking`, a primary that was cut off runs `SELECT ... FOR UPDATE` of a missing table, with no majority.

Expected: a wait, and then the right answer, 1205 or 1290, as for the same query as plain text.
Happens: 1054 at once, or 1146 or 1049.
The control sends the plain text.
"""

from lib import *

cluster = Cluster().create("--lease", "6s", engine="rowstore", relays=True)
primary, replicas = cluster.roles()
cluster.sql("CREATE TABLE rate (id INT PRIMARY KEY)")
wait_for("a replica", lambda: cluster.role(10) == "replica")
session = cluster.connect(primary if "locking" in sys.argv else 10)
must(session, "SELECT * FROM rate", "SET synod_wait_ms = 500")
if "locking" in sys.argv:
    member, query = primary, "SELECT * FROM payment"
else:
    [(number,)] = must(session, "SELECT CONNECTION_ID()")
    [member] = [it for it in replicas if number in [row[0] for row in cluster.sql("SHOW PROCESSLIST", member=it)]]
    query = "SELECT * FROM payment" if "table" in sys.argv else "SELECT fee FROM rate"
for link in cluster.links_of(member):
    link.cut()
if member != primary:
    cluster.sql("DROP TABLE rate", "CREATE TABLE rate (id INT PRIMARY KEY, fee INT)")
    cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "CREATE DATABASE ledger")


def prepare():
    try:
        session._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, query)
        return session._read_packet() and "ok"
    except pymysql.Error as error:
        return code_of(error)


if CONTROL:
    answer = run(session, query)
elif "locking" in sys.argv:
    answer = run(session, query + " FOR UPDATE")
else:
    answer = run(session, "USE ledger") if "database" in sys.argv else prepare()
verdict(answer in (1049, 1054, 1146), run.message if failed(answer) else answer)
