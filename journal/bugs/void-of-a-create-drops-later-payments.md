# The void of a `CREATE TABLE` dropped half of a later payment

**Found by** an independent tester who looked on the row store for [MariaDB's bug](void-of-an-alter-shifts-later-payments.md).

**How it showed.** A payment into the voided table was debited and never credited. It read `committed`, and a restore gave the same.

**Cause.** A store wrote a row without asking whether its catalog had the table, and the command gave a schema change no dependents.

**Fix.** The command takes the later transactions on that table or database. A store stops at a row whose table it lacks. That check is exact, since a table's ID is the position that created it, and a primary sequences no row after its table's `DROP`.

**Cost.** One more pass over each record's changes, with a look in the catalog for each.

**Tests.** The script of this name and `void-takes-the-wrong-dependents rowstore` in `tests/fixed-bugs`, and `a_row_for_a_table_whose_creation_is_void_is_a_mismatch`.
