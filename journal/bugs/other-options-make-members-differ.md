# Nothing noticed a member with other options

**Found by** a review of the manual's caveats.

**Problem.** A MariaDB member with another `div_precision_increment` gave another value for a virtual column, and `synod verify` passed.

**Cause.** No option was compared.

**Fix.** Eight settings that bear on expressions and schema changes are entries of the catalog, unless they have their defaults. They are local, as configured users are: `synod verify` names them, and nobody is rebuilt for one. This notices the difference and does not prevent it. That takes the values in the log, which is a new format. Refusing such options was rejected, since existing indexes were built under them.

**Cost.** A store of 97bbc832 has no such entries. So during a rolling upgrade `synod verify` names a setting that is not at its default, even if all members have the same.

**Tests.** `tests/fixed-bugs/other-options-make-members-differ.py`. Still open: `tests/known-bugs/other-option-keeps-deleted-rows-in-an-index.py` and `restore-replays-under-the-backups-old-options.py`.
