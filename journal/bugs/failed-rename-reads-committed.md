# A `RENAME TABLE` that changed nothing read `committed`

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** A swap of tables failed after it had passed a trigger or a view. It [kept its error](failed-rename-says-it-was-committed.md), but its ID read `committed`.

**Cause.** The server renames everything back, and words those files anew. So the change was not void.

**Fix.** If nothing else has changed, the member that gives the result writes the files' former bytes back. The change is then void like any other failure, and the exception for its error is gone.

**Cost.** Each member keeps the files of its views and triggers in memory.

**Tests.** `tests/fixed-bugs/failed-rename-reads-committed.py`.
