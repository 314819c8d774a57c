"""With Connector/J in HikariCP, the ID of a payment that was rolled back reads `committed`. Needs libhikaricp-java and a JDK.

More cases: mariadb
With default settings, a client turns autocommit off, takes an ID and saves it. It fails before its first statement on a table,
calls `rollback()`, and closes the connection. The server has not said that a transaction is open, so the driver sends no
`ROLLBACK`, and the pool's `SET autocommit = 1` spends nothing. The pool's next user asks for an ID, and pays.

Expected: two IDs, of which the first reads `aborted`.
Happens: both get one ID. Whoever settles the saved one takes the first payment for made.
In the control the first client reads a table before it fails.
"""

from clientkit import with_the_java_example
from lib import *

cluster = Cluster().create("--lease", "3s", engine="mariadb" if "mariadb" in sys.argv else "rowstore")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
body = """
    var pool = new com.zaxxer.hikari.HikariDataSource();
    pool.setJdbcUrl(url);
    try (var session = pool.getConnection()) {
        session.setAutoCommit(false);
        System.out.println("ID " + Commits.ask(session, "SELECT synod_txn_id()"));
        if (CONTROL) Commits.ask(session, "SELECT COUNT(*) FROM payment");
        session.rollback();
    }
    var second = Commits.commitOnce(pool::getConnection, it -> Commits.ask(it, "INSERT INTO payment VALUES (2)"));
    System.out.println("ID " + second);
    pool.close();
""".replace("CONTROL", str(CONTROL).lower())
first, second = re.findall(r"ID (\S+)", with_the_java_example(cluster, body, "HikariCP", "slf4j-api", "slf4j-nop"))
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{first}')")
verdict(
    status == "committed", f"the payment that was rolled back had {first}, which reads {status}; the next had {second}"
)
