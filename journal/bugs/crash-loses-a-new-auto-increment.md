# A crash at the end of `ALTER TABLE ... AUTO_INCREMENT` undid it on that member

**Found by** an independent check of the record.

**Problem.** The change was acknowledged. A member that was killed at its end kept its old counter, and as the primary gave out ID 3 in place of 5000. Nothing noticed.

**Cause.** A recovery takes a changed `.frm` as proof that the change is whole. InnoDB flushes only as far as its dictionary has changed, and the counter is not in there. The store's own flush came after the `.frm`.

**Fix.** The store flushes InnoDB's redo log as soon as InnoDB has committed any change in place, or has made a table for `CREATE TABLE`. That is before the server notes the step in its own log, and so before a recovery would keep the definition.
It does not look at the statement, so it covers whatever else InnoDB leaves unflushed there. A flush at the renaming of the `.frm` would be too late, since the server's recovery finishes that renaming.
A copying `ALTER TABLE`, `RENAME`, `TRUNCATE` and `DROP` end in a change of the dictionary. A sequence's row [comes later still](crash-leaves-a-copied-sequence-without-its-row.md).

A crash just after the flush leaves the new counter beside the old definition. The change is then run again, since a primary has approved it for its successor by then.
Only if that may not run it is it void, and the crashed member then keeps the counter that the client had asked for, which is above all its rows. 102 kills at various file operations of such changes and others left all members alike.

**Cost.** At most one more sync for each such change. It was not measured.

**Test.** `tests/fixed-bugs/crash-loses-a-new-auto-increment.py`.
