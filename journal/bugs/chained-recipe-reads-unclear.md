# Under `completion_type = CHAIN`, a recipe's payments read `unclear`

**Found by** an independent test of the second fixes to transaction IDs.

**How it showed.** On MariaDB, every payment by the recipe "one round trip" read `unclear`, so no lost answer could be settled.

**Cause.** Its `COMMIT` opened a transaction, which got the next ID. The next payment's `BEGIN` ended that one, and made the ID doubtful.

**Fix.** Both examples say `AND NO CHAIN` in the `COMMIT` and in the `ROLLBACK` that come before they ask for an ID. A program that has copied the recipe needs the same change.

**Test.** That script in `tests/fixed-bugs`.
