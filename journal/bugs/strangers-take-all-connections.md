# Strangers took all connections

**How it showed.** On MariaDB, sockets that never logged in took all of `max_connections`, and administrators got 1040 too. One read-only user could do the same.
A reviewer of security found it at da5c29de.

**Cause.** The limit was the server's, which counts from `accept`, and knows no kinds of user.

**Fix.** The server's limit is higher by room for logins, and the keeper hangs up on slow ones. The library stands in for `mysql_native_password` (`wsrep/src/session/logins.rs`), and counts a session
once its password is right, with the row store's shares for read-only users and administrators. An audit plugin would not do, since it hears of a login only after the client has its OK.

**Test.** `mariadb::accounts::users::neither_strangers_nor_one_kind_of_user_take_all_connections`. No test fills the room for logins.

**Cost.** `@@max_connections` shows up to 8,192 more, and each login that waits has a thread. A crowd that fills all of that room within a second still causes 1040 on the member's own port. Nothing was measured.
