# A void missed a reference to its column

**Found by** an independent test of the fixes to `dispute void`.

**How it showed.** After the void of `ADD (code INT UNIQUE)`, a new table that referred to `code` stopped the members again.

**Cause.** The command looked for a clause's columns only outside parentheses.

**Fix.** It also takes the first word of each item of such a list.

**Still open.** It misses `REFERENCES t` without columns, and a reference after `CONVERT TO CHARACTER SET`.

**Test.** The script of this name in `tests/fixed-bugs`.
