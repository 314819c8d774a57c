# `synod txn` called a failed change `committed` while the stores were down

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** The command said `void`, and `committed` once the stores were killed.

**Cause.** [Only the stores list failed changes](failed-change-reads-committed.md), and it took their silence for a no.

**Fix.** It finds the ID among the last 10,000 records of its epoch, and reads a schema change's result from the next. For an older ID it asks the stores, and believes only one that is past it.
While none is, it widens the search, and ends with `pending`.

**Cost.** On MariaDB each lookup reads up to that many records. An ID whose record is trimmed reads `pending` while no store answers.
That search [failed after a load](txn-fails-after-a-load.md), and now goes backwards.

**Test.** That script in `tests/fixed-bugs`.
