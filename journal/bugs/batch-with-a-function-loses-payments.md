# A prepared batch that called a function lost payments

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** `INSERT payment VALUES (?, book(?))` with three rows of values got OK. One payment was made, and booked twice. It takes no fault, and a stock server does the same.

**Cause.** A write that finds a batch in its session runs once for each row that is left. The function's `INSERT` did so, and used the rows up. The server hides the batch only from triggers.

**Fix.** `wsrep/src/session/batches.rs` hides it during each instruction of any stored program. The field's place is tried out at the start.
Refusing such a batch was the other option, but drivers send batches without being asked.

**Test.** `batch-with-a-function-loses-payments` in `tests/fixed-bugs` compares 50 batches with their single executions.
