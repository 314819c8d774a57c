# A void `DROP` has dropped a table

**Found by** an independent test of the known issues. It is open.

**Problem.** A sole MariaDB member was killed between the tables of `DROP TABLE a, b`, of which `b` had partitions. After the manual's steps, the ID read `void`, and `a` was gone.

**Cause.** The member finishes such a statement by itself, but leaves out tables with partitions. The manual's steps take the rows as they are.

**What failed.** We had it finish those too, and the script passed. But the fix's own test failed 3 of 7 runs, with the last copy set aside, and an independent test that killed the member inside the second table's partitions saw the same. A kill there seems to leave a table that can be neither opened nor dropped, which we did not show. Views and unusual names would have remained in any case, so it was undone.

**Tests.** The script of this name in `tests/known-bugs`, and `a_sole_member_comes_back_unaided_from_half_a_change`.
