# `prune` deleted other people's files

**How it showed.** A mariadb-backup copy lay beside the backups. `prune` deleted the files of its partitions, and said "Files deleted: 0". A reviewer of operations found it at da5c29de.

**Cause.** It took any old file with a `#` in its name for a draft of its own. It also took any file such as `backups/7-01/manifest` for part of a backup.

**Fix.** A file is the archive's only if its name is spelled just as the archive would spell it. A draft is such a name, a `#` and digits.
`create` goes by the same rule when it removes a backup that it cannot finish.

**Test.** `pruning_removes_only_the_archives_own_files_and_drafts`, in the crate `synod-backup`.

**Cost.** None.
