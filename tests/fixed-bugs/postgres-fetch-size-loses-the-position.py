"""With pgJDBC's fetch size, a `SELECT synod_position()` at `READ COMMITTED` gets 40001 on a busy PostgreSQL primary.

Expected: it takes another snapshot by itself, as the manual says.
The control sets no fetch size, so its portal has no name. It depends on timing.
"""

from lib import *
from pgcommits import start

CLIENT = """
import java.sql.*;

public class Client {
    public static void main(String[] words) throws Exception {
        long end = System.currentTimeMillis() + 15000;
        for (int key = 1; key <= 16; key++) {
            var update = DriverManager.getConnection(words[0]).prepareStatement("UPDATE t SET n = n + 1 WHERE id = " + key);
            new Thread(() -> {
                try {
                    while (true) update.execute();
                } catch (SQLException error) {
                    System.exit(2);
                }
            }).start();
        }
        var reader = DriverManager.getConnection(words[0]);
        reader.setAutoCommit(false);
        var query = reader.prepareStatement("SELECT synod_position(), sum(n) FROM t");
        query.setFetchSize(Integer.parseInt(words[1]));
        try {
            for (; System.currentTimeMillis() < end; reader.rollback()) query.execute();
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
        }
        System.exit(0);
    }
}
"""
cluster = start()
cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 16) AS id, 0 AS n")
write(f"{WORK}/Client.java", CLIENT)
url = f"jdbc:postgresql://127.0.0.1:{cluster.port}/d?user=u&password=p"
state = succeed(command("java", "-cp", "/usr/share/java/postgresql.jar", "Client.java", url, 0 if CONTROL else 100))
verdict(state, f"the reader got {state or 'no error'}")
