# The row store compared `DATABASE()` and its like as bytes

Found by a tester of the fix for [collations](row-store-ignores-collations.md), who sent random comparisons to the row store and to MariaDB.

**How it showed.** In a database `d`, `DATABASE() < 'E'` was false, and true in MariaDB. `USER()`, `VERSION()` and variables such as `@@tx_isolation` were compared in the same way.

**Cause.** Only columns had a collation. In MariaDB these strings have one too, which ignores case, and a literal yields to it.

**Fix.** A comparison that has such a string, and no column of text or bytes, goes by that collation. A refusal would have broken a plain `DATABASE() = 'bank'`.

**Test.** `sql::oracle::collations::text_compares_by_its_collation_as_in_mariadb` sends such comparisons to both.

**Cost.** To compare such a string with bytes that are not UTF-8 gets 1235. Speed was not measured.

A tester of this fix found that `CONCAT(id, N'a') = '1A'` was compared as bytes too, and likewise under a connection's collation that ignores case: a column of numbers hid the literals from their check.
It now gets 1235 as they do, which [a test](../../crates/engines/rowstore/sql/tests/session/like_mariadb.rs) shows.

Another tester sent 12,000 random comparisons to both. The row store refused about a quarter, and gave MariaDB's answer wherever both gave one. But once a session has named a collation that is not binary, `DATABASE() = 'bank'` got 1235.
That is [mended](named-collation-refuses-too-much.md).

That tester also found [a difference for characters of four bytes](own-strings-meet-four-bytes.md).
