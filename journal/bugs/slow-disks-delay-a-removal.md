# On very slow disks a rebuild outlasts the scenario `shrink`

On MariaDB, with 200 ms for each sync, a removal gave up on two newcomers after the 120 s that the scenario allows. The next ended 211 s after that had begun. Nothing was lost. It is shorter now, but **not fixed**.
A reviewer of the fault tests found the bug at da5c29de.

A newcomer starts its server twice, on empty rows and then on a checkpoint. That took 116 s, nearly all in syncs. It then gained slowly on the log: a schema change costs it 11 to 46 syncs, which is 2 to 9 s, and they came 5 s apart.

- A new data directory now gets the accounts and the server's four wsrep tables as it is made, where one pass of syncs covers them. The server's first start fell from 54 s to 25 s.
  The test is `mariadb::apply::failovers::a_new_members_tables_are_made_before_its_first_start`.
- Schema changes are spaced 15 s apart. No test pins that figure.

The removal then took 115, 120 and 139 s, in [the runs](../scenario-runs.md) that were timed. The last had five members, which have rows already and so gain nothing from the first change.

**Cost.** Once 250 changes have run, a migration goes a third as fast as before while a member lags, and that allowance grows back a third as fast. The install repeats four of the server's definitions.

The attack found the same definitions, accounts and grants in a new directory as c933f687 makes, and ran the tests of adoption, restores and configured users. The script outlasts all others, so `make known-bugs` plays it only if it is named.

**Still open,** with a [script](../../tests/known-bugs/slow-disks-delay-a-removal.py). Each start takes 40 s or more. The server alters its four tables every time, and our checks of the rows run it twice before that.
Turning syncs off for those steps was considered and not built: a power cut could then damage sound rows, which is worse than this bug.
