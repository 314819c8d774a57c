# Two dashes in an option spoiled every backup

**Found by** an independent test of backups and options.

**Problem.** With a comment in `init_connect`, `backup create` succeeded, and each restore failed on an unknown option.

**Cause.** The server prints all options on one line, and the store split that at each ` --`. It also turned line feeds into spaces.

**Fix.** The store reads the values with ` --` from the files, and does not split within those. Whatever it does not recognise is split as before, so a forbidden option cannot hide in a line that it misreads. Line feeds are kept.

**Cost.** None. A backup that was made before still needs `--set mariadb.options_file=`.

**Tests.** `tests/fixed-bugs/dashes-in-an-option-spoil-every-backup.py`, and `a_value_with_dashes_stays_one_option`.
