# An index matched a value that its column cannot hold

**How it showed.** A test of [the fix for `MIN()` by groups](least-value-by-groups-is-wrong.md) found that `MAX(i)` under `i <= 3.6` gave 4. A later reading found the worse half: with an index that is not unique,
`v = 3.4` returned the row with 3, and `DELETE t FROM t WHERE v = 3.4` deleted it. A stock server does the same.

**Cause.** The server rounds the value into the index's key, and in six places takes what it finds there, or does not find, for the whole answer.

| place | wrong answer | fix |
|---|---|---|
| An equality that an index serves is dropped | `v = 3.4` has the row with 3 | The comparison is always kept (`equalities.rs`) |
| The comparison that the server adds for `x IN (SELECT v ...)` is dropped by its name | `3.4 IN (SELECT v ...)` is true | It loses that name (`equalities.rs`) |
| That search leaves out its look for `NULL` if it cannot store the value | `100000 NOT IN (SELECT v ...)` is true although a `v` is `NULL` | It is told that the value was rounded (`lookups.rs`) |
| `MIN()` and `MAX()` read one entry | 4 is the greatest value up to 3.6 | No shortcut if the bound does not survive being stored, or is compared in another order (`bounds.rs`). None for an `ENUM` or a `SET` (`extremes.rs`) |
| A loose scan reads one entry of each group | `v = 1.251 OR v IS NULL` loses groups | No loose scan with such a bound (`bounds.rs`) |
| A `YEAR` stores 0 for what is too large | `y < 9999` finds nothing | Such a bound narrows no range (`bounds.rs`) |

**Options for the equality.**

- Have the column refuse the index if the constant does not survive. That was the plan, and was not built. The column is asked before the optimizer has read its one-row tables, and `v = other.x / 2` becomes a constant only then.
  It would also have to run subqueries and stored functions early, and would add work to each `SELECT` by a key.
- Keep the comparison, as the server does for text. It asks the column whether it is binary. But InnoDB asks the same to choose a column's format, so only that one caller may get a false answer.
  A flag that some earlier call sets could be left over for InnoDB to find. So the caller is known by its return address, which takes three instructions of assembly. We chose this. No plan changes, and no value is judged.

**Options for `MIN()` and `MAX()`.** The first attempt gave up the shortcut for all of them, and was undone: a plain `MAX(id)` of 200,000 rows took 21 to 36 ms instead of 0.6 to 1.5.
Finding the `WHERE` from the function would need three offsets in classes that change often. But the shortcut asks each comparison whether it is expensive, so the comparison answers for itself.

**Wrong guesses.** We took plain ranges to be right, and the equality to be dropped in one place. The new test found the `IN`. A script that compared 18,400 random queries over 15 types, with and without indexes, then found the `YEAR`, the groups and the `NULL`.

**Tests,** in `mariadb::reads::plans`. Without the fixes `an_index_matches_no_value_that_its_column_cannot_hold` found 264 statements that depend on the index, before it had a `YEAR`.
`no_group_is_lost_to_a_value_that_its_column_cannot_hold`, `a_value_beyond_a_columns_range_may_still_be_among_its_nulls` and `the_last_date_before_a_time_is_the_same_with_an_index` failed too. `a_value_that_its_column_can_hold_keeps_each_shortcut` guards the plans.

**Cost.** A row that a constant finds through an index that is not unique is compared once more. `MAX()` at such a bound reads its whole range. Neither was measured. An `UPDATE` or an `INSERT` of one table runs none of these checks.
Each start tries out the two equalities and `MAX()`, so a build of the server that has inlined the function in question is refused. The assembly for AArch64 has not been run.

**What that script found next.** A `BIGINT` above 2^53 equals several integers as a `DOUBLE`, and an index finds only one of them. `MIN()` of a `BIT` by groups is sent as digits or as bytes, depending on the plan.
And `-1 IN (SELECT b ...)` for a `BIT` that has a `NULL` is false when no index is used. A last run of 11,200 queries, without the first, found only the other two. All three [have since been mended](index-finds-one-of-several-equal-numbers.md).

**An independent check** ran 506 ordinary statements on this build and on 0f3f3aec: 23 conditions over 11 types, in joins, subqueries, groups, `ORDER BY ... LIMIT`, locking reads, updates and deletions.
All had the same rows, access types, keys, estimates and counts of handler reads. `EXPLAIN` only adds "Using where" or "Using index condition". Five locking statements blocked the same of 128 probes.
