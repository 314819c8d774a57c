# A PostgreSQL adoption could not be repeated

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it showed.** Step 1 said only that a role "already exists".

**Cause.** The first try's roles remain.

**Fix.** The refusal gives the `DROP ROLE` to run. To reuse the roles would change a password that clients may depend on.

**Test.** The script of this name in `tests/fixed-bugs`.
