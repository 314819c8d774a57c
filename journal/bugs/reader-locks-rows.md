# A read-only user locked rows

**How it showed.** On MariaDB, a read-only user locked rows with `FOR UPDATE`, `LOCK IN SHARE MODE` or `SERIALIZABLE`, and lifted its own `idle_transaction_timeout`. Payments got 1205.
A reviewer of security found it at da5c29de.

**Cause.** The server wants only the `SELECT` privilege for row locks.

**Fix.** Such a read gets 1142 before InnoDB has locked anything. InnoDB also locks what a statement other than a `SELECT` reads, such as `SET @v = (SELECT ...)`, which programs do send.
At first the keeper only closed such a session. An attack put a function that no `KILL` ends into the subquery, and so restarted a replica at will.
Now InnoDB is told that such a user's statement is a `SELECT`, and locks nothing. Of thirty kinds of read that were tried after that, only `CHECKSUM TABLE` in a `SERIALIZABLE` transaction
still locked, and is now refused. The keeper still closes a read-only user's session that it finds in anybody's way in two rounds, but no known statement gets there, and no test.

**Test.** `mariadb::accounts::users::a_read_only_user_keeps_no_row_from_a_writer`.

**Cost.** That SQL is refused for such users. Their subqueries read the snapshot, and not the latest rows. The library finds one more of the server's fields at each start.
While a read-only user is connected, InnoDB's list of waits is read once a second. Nothing was measured.
