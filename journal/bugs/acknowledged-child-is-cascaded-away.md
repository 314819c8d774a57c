# Replicas cascaded to a child that the primary kept

A child was inserted while a cascade from its parent was uncommitted. It was logged first, so replicas deleted it or set it to NULL, and the primary kept it. It took a
session without `foreign_key_checks`, or a foreign key to a key that is not unique. A reviewer of transactions found it at da5c29de.

**Cause.** We relied on gap locks, and InnoDB locks no gap before a child that it finds.

**Fix.** The sequencer remembers when each table was last written, and when without checks. A transaction that has cascaded gets 1213 if such a loose write to a child of
one of its tables was sequenced after its first change (`overlaps.rs`). Loose writes then wait at their commit for that session's next transaction, so that a retry gets through.

**Tests.** `mariadb::commit::cascades::a_cascade_does_not_commit_after_a_child_that_it_has_missed`, and `steady_writes_neither_fail_nor_keep_a_cascade_out` for the retry.

**Cost.** The check goes by table and not by row, so a cascade can fail needlessly. Until the primary has read the catalog, as after each schema change, every write to a child
counts as loose. Loose writes wait for a retry for twice as long as the refused try took, between 0.1 and 2 s. A cascade that takes longer than 2 s, or that itself waits for
one of those writes, can fail again. Speed was not measured.

**Rejected.** One position for all tables, under which any steady loose writer would keep every cascade out.

**The attack.** InnoDB's list of foreign keys cuts paths to 193 characters, so the keys of tables with such names were not checked. They are now found
(`a_key_is_known_whatever_the_length_of_its_tables_names`). Payments at all four isolation levels, beside loose writes and through a failover, got no 1213 once the schema changes of
that run were over. A cascade of over 2 s did starve, which is [partly fixed](slow-cascade-starves.md). Seed 25065 at `40fc5f1` was taken off the known issues because this bug fits its symptoms. **It was not replayed**, so that is an inference.
