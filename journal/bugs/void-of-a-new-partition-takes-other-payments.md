# The void of a new partition took other payments

**Found by** an independent test of the fixes to `dispute void`.

**Problem.** The void of an `ADD PARTITION` took every later transaction on that table.

**Cause.** The command took it for a change of columns.

**Fix.** Adding, reorganizing, coalescing or removing partitions keeps what each row means, so the table's later rows do not depend on it.

**Cost.** A logged row does not name its partition. So one that fits no remaining partition stops the members, and needs a void of its own.

**Tests.** The script of this name in `tests/fixed-bugs`. As a known bug it voided the position before the `ALTER`, which is the result of the table's `CREATE`. It now voids the `ALTER`, and fails without the fix all the same.

## An independent test of the fix

The fix at first took only later statements about partitions. A later `ADD KEY` stood, left another definition than it had logged, and stopped the members. A later change of that table's definition or name, or one that copies its definition, is now a dependent again.
The test is `tests/fixed-bugs/void-of-a-new-partition-stops-all-writes.py`.
