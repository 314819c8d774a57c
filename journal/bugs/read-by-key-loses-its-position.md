# A read by key at `READ COMMITTED` gave a position above its row

**How it showed.** A tester of the clients found it on MariaDB. Under one writer, `SELECT synod_position(), balance FROM account WHERE id = 1` gave
another position's balance in over 1% of reads. A `synod_wait()` in such a read succeeded beside an older row.

**Cause.** Below `REPEATABLE READ`, the snapshot's position was forgotten whenever a table was unlocked. The optimizer unlocks a table that it reads by
a whole key before it works out the columns. The functions then fell back on the member's position.

**Fix.** The position is forgotten when the server commits or rolls back the statement. Under `LOCK TABLES` it lasts as long as before.

**Test.** `a_read_by_key_at_read_committed_keeps_its_position_until_it_ends` in `mariadb/reads/freshness.rs` commits between the read of the row and its columns.

**Cost.** Such a `synod_wait()` now gets 1205, as at `REPEATABLE READ`.

The tester also saw that a `synod_wait()` among the columns does not wait if no row is found. The server calls no function then, so that is as it was, and the page says how to send it.
