# Regrouped rows spoiled the build of a unique key

**The problem.** While `ADD UNIQUE` or a new primary key was [being built](../online-schema-changes.md), a client swapped two rows' values by way of a third value. The primary's build saw no duplicate.
The replicas [merged](../applying-payments.md) the three updates into two, since the column was in no unique key yet. Both builds failed with 1062, and the `ALTER TABLE` got 1205.
No rows were wrong, and no release had this bug. The two features were written side by side, and a review tried them together.

| Option | |
|---|---|
| Regroup nothing during a build, or nothing in its table | Replicas would slow down by a factor of two or three for as long as any index of payments is built. |
| **Guard the columns of the planned table's unique keys too** | Only a job that changes one of those, or deletes a row, is applied as it was logged. |

A table is not regrouped at all during a build that gives it a key on a virtual column, or a unique key with a new column.

**Cost.** If a build is cancelled, its columns may stay guarded until the next schema change.

The test is `mariadb::schema::builds::a_unique_key_is_built_while_rows_swap_its_values`. Without the fix it got 1205.
