"""A payment commits, and its ID reads `aborted`, because the driver has retried it in silence. Needs asyncpg, or with
the case `jdbc` Debian's libpostgresql-jdbc-java and a JDK.

A client with default settings pays ten times, each time with an ID and one prepared `INSERT ... RETURNING id`. Before the
last payment, a migration widens that column. The server then refuses the cached statement with 0A000, and the driver
prepares it again and runs it, without telling the program.

Expected: the ID of a payment that has committed never reads `aborted`, which is the one answer that allows a retry.
Happens: the hidden error spends the ID, the payment commits under none, and every member says `aborted`.
The control has no migration.

More cases: jdbc
"""

import asyncio
import sys

from lib import CONTROL, PORT, WORK, command, need, succeed, verdict, write
from pgcommits import start, status_of

MIGRATION = "SELECT 1" if CONTROL else "ALTER TABLE payment ALTER id TYPE bigint"
JAVA = """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    for (int amount = 1; amount <= 10; amount++) {
        if (amount == 10) DriverManager.getConnection(words[0], "u", "p").createStatement().execute(words[1]);
        ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
        id.next();
        System.out.println(id.getString(1));
        try (PreparedStatement pay = session.prepareStatement("INSERT INTO payment (amount) VALUES (?) RETURNING id")) {
            pay.setInt(1, amount);
            pay.executeQuery();
        } catch (SQLException refused) {}
    }
} }"""


async def pay_with_asyncpg():
    import asyncpg

    session = await asyncpg.connect(host="127.0.0.1", port=PORT, user="u", password="p", database="d")
    for amount in range(1, 11):
        if amount == 10:
            cluster.sql(MIGRATION)
        txn = await session.fetchval("SELECT synod_txn_id()")
        try:
            await session.fetchval("INSERT INTO payment (amount) VALUES ($1) RETURNING id", amount)
        except (asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            need(amount == 10, error)
    return txn


def pay_with_jdbc():
    write(f"{WORK}/Pay.java", JAVA)
    url = f"jdbc:postgresql://127.0.0.1:{PORT}/d"
    return succeed(command("java", "-cp", "/usr/share/java/postgresql.jar", "Pay.java", url, MIGRATION)).split()[-1]


cluster = start()
cluster.sql("CREATE TABLE payment (id serial PRIMARY KEY, amount int)")
last = pay_with_jdbc() if "jdbc" in sys.argv else asyncio.run(pay_with_asyncpg())
said = [status_of(cluster, last, member) for member in cluster.members]
rows = cluster.sql("SELECT * FROM payment WHERE amount = 10")
verdict(rows and "aborted" in said, f"the last payment left the rows {rows}, and its ID {last} reads {said}")
