# A void took payments that shared no row with its record

**Found by** an independent test of the runbooks.

**How it showed.** Each payment appended a line to a table without a primary key. `--with-dependents` voided all 20 later payments to other accounts.

**Cause.** Such rows all have the empty key, so they passed for one row.

**Fix.** A row without a key is named by all of its values, and only a later update or delete of such a row depends on it. The same mistake was in the tables' names: after a `RENAME`, or a `DROP` and a `CREATE`, another table's row passed for the voided one. The search now follows those changes.

**Limit.** Two equal rows cannot be told apart, so a change of either counts as a dependent. The fix costs nothing.

**Tests.** The script of this name and `void-takes-the-wrong-dependents`, in `tests/fixed-bugs`.
