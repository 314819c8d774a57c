// The three recipes of docs/using/transaction-ids.md, for MariaDB Connector/J. Copy this file into your program.
// `connect` opens a connection to the router with a read timeout. `OneRoundTrip` also needs `allowMultiQueries`.

import java.sql.*;
import java.util.Set;

class Commits {
    interface Connect { Connection open() throws SQLException; }
    interface Work { void run(Connection connection) throws SQLException; }

    static final Set<Integer> NOT_COMMITTED = Set.of(1020, 1040, 1205, 1213, 1290);

    static void pauseOrThrow(SQLException error) throws SQLException, InterruptedException {
        int code = error.getErrorCode();
        boolean broken = String.valueOf(error.getSQLState()).startsWith("08");
        if (!(NOT_COMMITTED.contains(code) || code == 1180 || code == 1927 || broken)) throw error;
        Thread.sleep(50);
    }

    /** Returns the one value that the query's last statement selects. */
    static String ask(Connection connection, String sql, Object... arguments) throws SQLException {
        try (var statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < arguments.length; i++) statement.setObject(i + 1, arguments[i]);
            String value = null;
            boolean selected = statement.execute();
            while (selected || statement.getUpdateCount() != -1) {
                var rows = statement.getResultSet();
                if (selected && rows.next()) value = rows.getString(1);
                selected = statement.getMoreResults();
            }
            return value;
        }
    }

    /** Asks until the answer is final. */
    static boolean hasCommitted(Connect connect, String id) throws SQLException, InterruptedException {
        while (true) {
            try (var connection = connect.open()) {
                var status = ask(connection, "SELECT synod_txn_status(?)", id);
                if ("committed".equals(status)) return true;
                if ("aborted".equals(status)) return false;
                if (!"pending".equals(status)) throw new IllegalStateException(id + " is " + status + ": do not run it again");
            } catch (SQLException error) {
                pauseOrThrow(error);
            }
        }
    }

    /** Ask, then commit: runs the work until one attempt commits, and returns that attempt's ID. */
    static String commitOnce(Connect connect, Work work) throws SQLException, InterruptedException {
        while (true) {
            String id = null;
            try (var connection = connect.open()) {
                connection.setAutoCommit(false);
                id = ask(connection, "SELECT synod_txn_id()");
                work.run(connection);
                connection.commit();
                return id;
            } catch (SQLException error) {
                pauseOrThrow(error);
                // The error may come from a pool that tidied up after the commit, so every one is looked up.
                if (id != null && hasCommitted(connect, id)) return id;
            }
        }
    }

    /** Keeps a connection, and the ID of its next transaction. */
    static class OneRoundTrip implements AutoCloseable {
        private final Connect connect;
        private Connection connection;
        private String nextId;

        OneRoundTrip(Connect connect) { this.connect = connect; }

        String commitOnce(String statements, Object... arguments) throws SQLException, InterruptedException {
            var query = "BEGIN; " + statements + "; COMMIT; SELECT synod_txn_id()";
            while (true) {
                String id = null;
                try {
                    if (connection == null) {
                        connection = connect.open();
                        nextId = ask(connection, "SELECT synod_txn_id()");
                    }
                    id = nextId;
                    nextId = ask(connection, query, arguments);
                    return id;
                } catch (SQLException error) {
                    close();
                    pauseOrThrow(error);
                    boolean unknown = !NOT_COMMITTED.contains(error.getErrorCode());
                    if (id != null && unknown && hasCommitted(connect, id)) return id;
                }
            }
        }

        /** Closing rolls back whatever a failed query left open. */
        public void close() {
            try {
                if (connection != null) connection.close();
            } catch (SQLException alreadyBroken) {
                // The server has rolled it back, or a lookup will.
            }
            connection = null;
        }
    }

    /** By key: runs insertKey and the work in a transaction, unless the key is there. */
    static void commitByKey(Connect connect, Work insertKey, Work work) throws SQLException, InterruptedException {
        while (true) {
            try (var connection = connect.open()) {
                connection.setAutoCommit(false);
                try {
                    insertKey.run(connection);
                } catch (SQLException error) {
                    if (error.getErrorCode() != 1062) throw error;
                    connection.rollback();
                    return;
                }
                work.run(connection);
                connection.commit();
                return;
            } catch (SQLException error) {
                pauseOrThrow(error);
            }
        }
    }
}
