# `copy-rows` called another collation identical

**Found by** an independent test of the operator's tools.

**Problem.** The copy compared text as bytes, so a query gave another answer.

**Cause.** The row store's `DESCRIBE` shows no collation.

**Fix.** The script asks each column whether it ignores case and trailing blanks, which works on an empty table too. It creates the same collation, and compares them at the end.

**Cost.** Three queries for each column of text.

**Tests.** The script of this name in `tests/fixed-bugs`.
