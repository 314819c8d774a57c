# Partly open: a void `DROP` had dropped a table

**Found by** an independent test of the known issues.

**Problem.** A sole MariaDB member was killed between the tables of `DROP TABLE a, b`, of which `b` had partitions. After the manual's steps, the ID read `void`, and `a` was gone.

**Cause.** The member finishes such a statement by itself, but left out tables with partitions. The manual's steps take the rows as they are.

**Fix.** It finishes those too. The check that InnoDB has none of the tables now covers their partitions, and their left files are removed.

**Still open.** The manual's steps are the same, so this remains for any statement that the member cannot finish: one with a view or with a name that is not plain, or one that was cut short inside its first table's partitions.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`, and `a_sole_member_comes_back_unaided_from_half_a_drop_with_partitions`. What is open has `tests/known-bugs/void-drop-of-an-odd-name-has-dropped-a-table.py`.
