# A void ended a PostgreSQL cluster for good

**Found by** an independent test of the runbooks.

**How it showed.** `dispute show` advised a void, and the command succeeded. Each replica then exited at every start with "PostgreSQL cannot pass over WAL", and the primary's rows were overruled.

**Cause.** Only the store knew that its engine cannot skip a record, and it hears of a ruling when that is final.

**Fix.** The command asks the driver of the record's engine, and refuses before it logs anything. `dispute show` gives that refusal too. The log nodes know no engine, so an earlier release's command is not stopped. The fix costs nothing.

**Test.** The script of this name in `tests/fixed-bugs`.
