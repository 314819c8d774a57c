"""After a schema change's abort, MariaDB says that no transaction is open, so Connector/J sends no `COMMIT` or `ROLLBACK`.

A client pays, and writes a note whose failure it does not mind. A column is added before the note. The client then asks for the
transaction's ID, as in the recipe "Ask, then commit", and calls `commit()`.

Expected: "`COMMIT` ... fails too" (using/mariadb.md). Seen: `commit()` succeeds, and the payment is absent.
In the case `rollback` the client logs `SHOW WARNINGS` and calls `rollback()`. The connection's next payment then gets 1213.
The control has no schema change.

More cases: rollback
"""

import sys

from clientkit import with_the_java_example
from lib import ACCOUNTS, CONTROL, Cluster, verdict

PAY = 'sql.execute("UPDATE account SET balance = 70 WHERE id = 1");'
CHANGE = "DO 0" if CONTROL else "ALTER TABLE account ADD remark TEXT"
retries = "rollback" in sys.argv
rest = f'sql.execute("SHOW WARNINGS"); link.rollback(); {PAY}' if retries else 'sql.execute("SELECT synod_txn_id()");'

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS, "CREATE TABLE note (id INT PRIMARY KEY)")
said = with_the_java_example(
    cluster,
    f"""var link = DriverManager.getConnection(url);
    var sql = link.createStatement();
    link.setAutoCommit(false);
    {PAY}
    DriverManager.getConnection(url).createStatement().execute("{CHANGE}");
    try {{ sql.execute("INSERT note VALUES (1)"); }} catch (SQLException ignored) {{ }}
    try {{ {rest} link.commit(); System.out.println("OK"); }} catch (SQLException error) {{ System.out.println(error); }}""",
)
[(balance,)] = cluster.sql("SELECT balance FROM account WHERE id = 1")
verdict(
    balance != 70 and (retries or said.endswith("OK")), f"commit() gave {said}, and the balance is {balance}, of 70"
)
