# A void takes a payment of another row

**Found by** an independent test of the fixes to `dispute void`.

**How it shows.** A column is renamed, or the primary key is changed, after the disputed record. `--with-dependents` then takes, and names, a payment that has changed another row.

**Cause.** Rows without a key are compared without the renamed column. A key is a list of values without their columns' names.

**Fix.** A key now has its columns' names, and is forgotten once a clause names one of them. After a change of the table, whole rows are compared, including the columns that may have been renamed.
Where that proves nothing, the transaction is left out. A true dependent then finds another row than it expects, and stops the members.

**Cost.** Such a dependent needs a void of its own.

**Test.** The script of this name in `tests/fixed-bugs`.
