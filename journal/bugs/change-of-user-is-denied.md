# The row store denied every change of user from MariaDB's client library

**How it showed.** `mysql_change_user` got error 1045 with the right password, in 0f3f3aec too. Our own test client passed.

**Cause.** The row store asked again with a fresh challenge. In a change of user, that library answers the one that it has kept.

**Fix.** A connection has one challenge. The test of ending a session now demands that.

**Cost.** Whoever can read and write a connection without TLS can repeat an earlier proof on that same connection.
