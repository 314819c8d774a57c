# After a step of a sequence, a crash in a plain CREATE TABLE cost a replica its rows

Found by a tester of the core. One `NEXTVAL()` was followed by a `CREATE TABLE`, in which a replica was killed. It set its rows aside and was rebuilt.

**Cause.** A recovery accepts a change that has begun only if InnoDB is at that position or the one before. The replica [had stored none for the step](replica-stores-no-position-for-a-step.md).

**Fix.** The same: the position is stored with each step, and not at some later time. The tester's case now keeps its rows.

**Test.** `mariadb::commit::sequences::every_member_recovers_the_position_of_a_step` shows the cause. It does not crash inside a schema change.

**Cost.** None beyond that fix's.
