# Open: a void takes a payment of another row

**Found by** an independent test of the fixes to `dispute void`.

**How it shows.** A column is renamed, or the primary key is changed, after the disputed record. `--with-dependents` then takes, and names, a payment that has changed another row.

**Cause.** Rows without a key are compared without the renamed column. A key is a list of values without their columns' names.

**Left to try.** No fix has been built. Keep the whole images of rows with keys too, and follow the renaming of columns. To add only the names would miss true dependents after a renaming.

**Test.** The script of this name in `tests/known-bugs`.
