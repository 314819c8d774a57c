# A read-only user locked rows

**How it showed.** On MariaDB, a read-only user locked rows with `FOR UPDATE`, `LOCK IN SHARE MODE` or `SERIALIZABLE`, and lifted its own `idle_transaction_timeout`. Payments got 1205.

**Cause.** The server wants only the `SELECT` privilege for row locks.

**Fix.** Such a read gets 1142 before InnoDB has locked anything. InnoDB also locks what a statement other than a `SELECT` reads, such as `SET @v = (SELECT ...)`, which programs do send.
Those still work, and the keeper closes a read-only user's session that it finds in anybody's way in two rounds.

**Test.** `mariadb::users::a_read_only_user_keeps_no_row_from_a_writer`.

**Cost.** That SQL is refused for such users. A payment can still wait for about three seconds for each session that locks in the second way.
While a read-only user is connected, InnoDB's list of waits is read once a second. Nothing was measured.
