# A slow cascade got 1213 on every try (partly open)

**How it showed.** A transaction that cascaded and took over 2 s never committed, while others kept writing the children of other parents, without `foreign_key_checks` or through a key that is not unique.
Who found it was not recorded.

**Cause.** [The check for such loose writes](acknowledged-child-is-cascaded-away.md) went by table, and they wait for a retry for at most 2 s.

**Fix.** Once it has failed a transaction, the primary remembers for ten minutes which values loose writes have in the columns of that transaction's foreign keys (`suspects.rs`). A later transaction passes if its own rows of the parent have
none of those. Any doubt leaves the check by table in force.

**Still open.** Values are compared only if they are whole numbers and the write sets show them. So a key of text, loose writes to grandchildren, loose writes that cascade, and write sets of over 1 MiB are as before.
A longer wait would let those through, but would hold payments up for as long as a cascade takes. That was not built.

**Tests.** In `mariadb::commit::cascades`: `a_slow_cascade_gets_past_steady_loose_writes`, and `a_retry_does_not_commit_after_a_child_that_it_has_missed` for what must still fail.
`a_slow_cascade_by_a_key_of_text_gets_past_steady_loose_writes` is expected to fail.

**Attack.** Some 2,000 random pairs of a parent's change and a child's write ran on three members, at two isolation levels. They had integers of four widths at their limits, keys of two columns, keys that are not unique,
`SET NULL`, `REPLACE`, savepoints, triggers, system versioning, a parent that refers to itself, and grandchildren. The members ended with the same rows, and none raised an alarm. Reading the code found no miss either.

**Cost.** While a key is watched, each loose write to its child is read under the commit lock, and up to a million values are kept for each of its columns. Speed was not measured.
