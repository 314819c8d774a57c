# A `CREATE OR REPLACE TABLE` that failed had dropped the old table

**How it showed.** The disk was full by the time that InnoDB made the new file. The statement got 1005, and the old table was gone. In a cluster of three the replicas then ran it with success, and all writes stopped for a dispute.
Later an I/O error in the sync of the new definition did the same.

**Cause.** The server drops the old table before it makes the new one, as a stock server does.

**Fix.** The statement gets 1235 if a table, a sequence or a view has that name. The message advises `DROP` and `CREATE`, or a swap by `RENAME TABLE`. The name is the one that the server has parsed, and it is looked up twice: before the statement is logged,
and again at its turn, since an earlier change may have taken it meanwhile. With a free name the statement runs as a plain `CREATE` does. Temporary tables are replaced as before, and appliers still run a replacement that an earlier release has logged.

**Tests.** `mariadb::rules::replacements::no_table_or_sequence_is_replaced`, and `mariadb::schema::private_state::a_replacement_is_refused_if_its_name_is_taken_while_it_waits_for_its_turn`.

**Cost.** A program that uses the statement must change. Dumps do not use it, but about twenty of our own test files did.

## What was tried first

Each of these was built and released. Together they took about 550 lines, which the refusal has deleted.

1. **A trial.** InnoDB really made the new table under another name first, with empty copies of its parents. Of about 100 hostile statements, three still got past it and lost the table: a `LIKE` of a partitioned table under a name too long for its files,
   foreign keys whose names InnoDB takes for the same, and partitions by time under `SET timestamp`. Each needed one more rule, and no trial can keep room on the disk.
2. **Giving up the primary's rows** if it failed after the drop, so that the change was void and the replicas kept the table. At first any error counted, and three tries of one statement cost three primaries their rows in turn. It could not help a sole member.
3. **Waiting for the fault to pass** where no replica could take over. That held up all writes, no `KILL` ended it, and it needed stand-ins for `open` and `fallocate`. It could not reach a failed write or sync of the definition, which the server cannot be asked to repeat.

Making the table under a spare name and swapping the two was not tried: a renaming takes along the foreign keys of the table's children, which a replacement does not.

The wrong guess throughout was that the list of ways to fail after the drop would end.

**Attack.** 32 statements were tried, with and without `lower_case_table_names`: other cases, `#mysql50#` names, reserved and long file names, comments within and around `OR REPLACE`, a second run of a prepared or stored statement,
views and temporary tables of that name, and `CREATE ... SELECT`. None lost the table. A replacement that 0f3f3aec had logged was applied by a replica of this build, and replayed by its restore. `make upgrade` now demands the former.
