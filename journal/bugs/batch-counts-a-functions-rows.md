# A prepared batch counted the rows of its stored function

**Found by** an independent test of the fixes for batches.

**Problem.** Of two debits one lacked the funds, and the OK counted two rows.

**Cause.** During a batch the server adds up the counts of all statements that succeed, a function's too.

**Fix.** The count is put back after each instruction of a stored program, where [the batch is hidden](batch-with-a-function-loses-payments.md) already.

**Cost.** None.

**Tests.** `tests/fixed-bugs/batch-counts-a-functions-rows.py`. `batch-with-a-function-loses-payments.py` now compares the counts too.
