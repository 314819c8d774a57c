# After the void of a long unique key, members stopped at every row

**Found by** an independent test of the fixes to `dispute void`.

**How it showed.** The command named no dependent, and the members then said "has 3 columns here, and had 4 on the primary".

**Cause.** [The new check of table maps](void-of-an-alter-shifts-later-payments.md) counted the hidden column that holds such a key.

**Fix.** It leaves out trailing columns named `DB_ROW_HASH_*`, on both sides.

**Cost.** A user's own last column of such a name is not compared either.

**Tests.** The script of this name and `void-takes-the-wrong-dependents`, in `tests/fixed-bugs`.
