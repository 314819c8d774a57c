// The three recipes of docs/using/transaction-ids.md, for MariaDB Connector/J. Copy this file into your program.
// `connect` opens a connection to the router with a read timeout. `OneRoundTrip` also needs `allowMultiQueries`.

import java.sql.*;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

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

    /** A pool may keep the connection open, and its next user's BEGIN would commit half a payment. */
    static void rollBack(Connection connection) {
        // rollback() does nothing for a transaction that the driver does not know of.
        try (var statement = connection.createStatement()) {
            statement.execute("ROLLBACK");
        } catch (SQLException failed) {
            try {
                connection.abort(Runnable::run); // Unlike close(), this hangs up even in a pool.
            } catch (SQLException alreadyBroken) {
                // The server has rolled it back, or a lookup will.
            }
        }
    }

    /** Runs the work with autocommit off, and rolls it back after any failure. */
    static void inTransaction(Connection connection, Work work) throws SQLException {
        try {
            connection.setAutoCommit(false);
            work.run(connection);
        } catch (Throwable failure) {
            rollBack(connection);
            throw failure;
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
            var id = new AtomicReference<String>();
            try (var connection = connect.open()) {
                inTransaction(connection, it -> {
                    id.set(ask(it, "SELECT synod_txn_id()"));
                    work.run(it);
                    it.commit();
                });
                return id.get();
            } catch (SQLException error) {
                pauseOrThrow(error);
                // The error may come from a pool that tidied up after the commit, so every one is looked up.
                if (id.get() != null && hasCommitted(connect, id.get())) return id.get();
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
            // The line break ends any comment behind the last statement.
            var query = "BEGIN; " + statements + "\n; COMMIT AND NO CHAIN NO RELEASE; SELECT synod_txn_id()";
            while (true) {
                String id = null;
                try {
                    if (connection == null) {
                        connection = connect.open();
                        // The ID must not be that of a transaction which a pool has left open.
                        ask(connection, "ROLLBACK AND NO CHAIN NO RELEASE");
                        nextId = ask(connection, "SELECT synod_txn_id()");
                    }
                    id = nextId;
                    nextId = ask(connection, query, arguments);
                    if (nextId == null || nextId.equals(id) || !nextId.matches("\\d+-\\d+"))
                        throw new IllegalStateException("the query did not run to its end: look " + id + " up");
                    return id;
                } catch (SQLException error) {
                    close();
                    pauseOrThrow(error);
                    boolean unknown = !NOT_COMMITTED.contains(error.getErrorCode());
                    if (id != null && unknown && hasCommitted(connect, id)) return id;
                } catch (RuntimeException | Error failure) {
                    close();
                    throw failure;
                }
            }
        }

        /** Rolls back whatever a failed query left open. */
        public void close() {
            if (connection == null) return;
            rollBack(connection);
            try {
                connection.close();
            } catch (SQLException alreadyBroken) {
                // Nothing is left open.
            }
            connection = null;
        }
    }

    /** By key: runs insertKey and the work in a transaction, unless the key is there. */
    static void commitByKey(Connect connect, Work insertKey, Work work) throws SQLException, InterruptedException {
        while (true) {
            try (var connection = connect.open()) {
                inTransaction(connection, it -> {
                    try {
                        insertKey.run(it);
                    } catch (SQLException error) {
                        if (error.getErrorCode() != 1062) throw error;
                        rollBack(it);
                        return;
                    }
                    work.run(it);
                    it.commit();
                });
                return;
            } catch (SQLException error) {
                pauseOrThrow(error);
            }
        }
    }
}
