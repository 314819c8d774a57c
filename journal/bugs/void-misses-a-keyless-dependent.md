# A void missed the update of a row without a key

**Found by** an independent test of the fixes to `dispute void`.

**How it showed.** The table had got a column in between, and the members stopped again.

**Cause.** Such a row was named by all of its columns.

**Fix.** After a change to its table, it is compared by the columns that both images have. To count every later update instead would void unrelated payments.

**Limit.** A value that the change itself has rewritten is still missed, and the members then stop at that update.

**Tests.** The script of this name and `void-takes-the-wrong-dependents`, in `tests/fixed-bugs`.
