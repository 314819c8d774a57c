# A killed restore did not start over

**How it showed.** A restore was killed while it copied the rows to the members. The next run said that the folder held a part of a cluster. A reviewer of operations found it at da5c29de.

**Cause.** Nothing told such a part from a real cluster's files.

**Fix.** A layout with rows begins with `admin.toml.unfinished`, and ends by renaming that. A restore or an adoption that finds the file unlocked removes that layout. It does not if a log node
has run there, and the file is not written if a store's folder was there before.

**Test.** `backup::obstacles::a_restore_that_ends_while_it_writes_the_members_starts_over`.

**Cost.** None.
