# An unfit foreign key woke at a restart

Without `foreign_key_checks`, a parent could be made after a child whose column it did not suit. InnoDB took the key for dead, and enforced it after a restart.
A `DELETE` then failed on the restarted replicas, and all writes stopped. A reviewer of the fault tests found it at da5c29de, with the fuzzer.

Now no statement leaves such a key. Before InnoDB makes, alters or renames a table, each key from or to that name is held against the definitions of both tables.
Keys come from InnoDB's dictionary and definitions from their files, so no cache has a say. Renaming needed one more hook, on InnoDB's `rename_table`.
A key without a parent is the same on all members, and is allowed.

Tests: `mariadb::rules::foreign_keys::no_statement_leaves_a_key_that_does_not_fit`, and `a_parent_is_refused_just_if_innodb_would_refuse_its_child`, which holds our rule for types against InnoDB's.

Cost: those statements are refused. So a dump that changes a key's type cannot be loaded over the old tables, and `pt-online-schema-change` cannot swap in a parent that its children do not fit.
Drop the children or their keys first. Adoption refuses such a key. Each change of a table reads the list of keys once or twice more, which was not measured.
Replicas still run a change again without the checks if a key stops it, since earlier builds' logs can have that.

A reader tried types, self-references, swaps and renamings beside a stock server, and a rolling upgrade, and found two faults:

- `ALTER TABLE x ADD v INT, RENAME TO p` is refused after it has added the column, as on a stock server. So replicas run it too. Those of an earlier build got 1025 where the primary had 1235,
  and all writes stopped. A refused renaming now gets 1025.
- InnoDB's list cuts names to 193 bytes, so a child passed for its parent if both began alike, and its key was not judged. Such a parent is now refused. Test: `a_long_name_hides_no_key_that_does_not_fit`.
  A table can also be refused a change for the key of another whose name is cut to the same.
