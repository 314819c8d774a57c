# `MAX()` below a bound that its column cannot hold is wrong (open)

A tester of [the fix for `MIN()` by groups](least-value-by-groups-is-wrong.md) found it. With an index on a `DATE`, `MAX(d)` under `d < '2020-01-02 10:00:00'` passes over January 2.
`MAX(i)` under `i <= 3.6` gives 4. Under `k = 'a '`, a `CHAR` in a `NOPAD` collation counts `'a'` as a match. These are the server's own answers, with or without Synod's hooks for plans.
One random query by groups, under `v IS NULL OR v = '2020-01-05 00:00:00.5'`, also lost its group.

**Cause.** The server stores the bound in the column, which rounds it. It reads one entry of the index from there, and does not test the condition again.

**An attempt,** which was undone. Every `MIN()` and `MAX()` gave another function's kind, as those of a `NOPAD` `CHAR` do (`wsrep/src/extremes.rs`). The date was then right.
But every such query read all of its rows: a plain `MAX(id)` of 200,000 took 21 to 36 ms instead of 0.6 to 1.5, in three runs on a busy machine, and that grows with the table.
A narrower fix must look at the `WHERE`, which that hook is not given. It was not built.

**Test.** `mariadb::plans::the_last_date_before_a_time_is_the_same_with_an_index`, which is expected to fail.
