"""With HikariCP, the example's `OneRoundTrip` commits the first half of a payment that it has reported as failed.

`connect` is the pool's `getConnection`, with default settings. A payment credits an account, and then fails with 1062 on
its receipt. The recipe throws, after `close()`, which it trusts to roll back. The pool does not, since autocommit is on.
The next payment gets that connection, and its `BEGIN` commits the credit.

Expected: the balances add up to 300.
What happens: 340. No fault is needed. Add `rowstore` to try that engine. It needs Debian's libhikaricp-java.
With `control` there is no pool.

More cases: rowstore
"""

import sys

from clientkit import with_the_java_example
from lib import ACCOUNTS, CONTROL, Cluster, need, verdict

cluster = Cluster().create("--lease", "3s", engine="rowstore" if "rowstore" in sys.argv[3:] else "mariadb")
cluster.sql(ACCOUNTS, "CREATE TABLE receipt (id INT PRIMARY KEY)", "INSERT INTO receipt VALUES (1)")
connect = "() -> DriverManager.getConnection(url)" if CONTROL else "pool::getConnection"
said = with_the_java_example(
    cluster,
    """
    try (var pool = new com.zaxxer.hikari.HikariDataSource()) {
        pool.setJdbcUrl(url);
        try (var payer = new Commits.OneRoundTrip(CONNECT)) {
            var pay = "UPDATE account SET balance = balance + ? WHERE id = 2; INSERT INTO receipt VALUES (?); "
                + "UPDATE account SET balance = balance - ? WHERE id = 1";
            for (int[] it : new int[][] {{40, 1}, {5, 2}}) {
                try {
                    payer.commitOnce(pay, it[0], it[1], it[0]);
                    System.out.println("paid " + it[0] + ";");
                } catch (SQLException error) {
                    System.out.println("declined " + it[0] + " with " + error.getErrorCode() + ";");
                }
            }
        }
    }""".replace("CONNECT", connect),
    "HikariCP",
    "slf4j-api",
    "slf4j-nop",
)
need("declined 40" in said, said)
balances = [it for (it,) in cluster.sql("SELECT balance FROM account")]
verdict(sum(balances) != 300, f"the program {said} the balances are {balances}, which is {sum(balances)} of 300")
