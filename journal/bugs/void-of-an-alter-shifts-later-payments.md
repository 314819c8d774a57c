# The void of an `ALTER` put later payments in the wrong columns

**Found by** an independent test of the runbooks. A second tester showed the same in a restore.

**How it showed.** `ALTER TABLE payment ADD fee INT AFTER ref, ADD UNIQUE (ref)` succeeded only on the primary. After its result was voided, a later payment of 500 with a fee of 3 had the amount 3, on all members and in a restore. It read `committed`, and `verify` passed.

**Cause.** `dispute void` knew only rows as dependents. MariaDB's applier places values by their number, and Synod checked only before images, which an insert lacks.

**Fix.** There are two defences, since neither is enough.

- The command reads from the statement what it does to which tables (`engines/mariadb/effects.rs`), and takes the later transactions on those (`dispute/undone.rs`). It refuses to leave them out, unless members and binlog readers would both stop by themselves. Only this can see a `RENAME` of two like tables, or a `TRUNCATE`.
- Each applier holds a write set's table maps against the `.frm` files (`apply/table_maps.rs`): the number of columns, their names, signs, collations and labels. The server checks types. This also covers a restore, an old ruling, and a definition that differs for any other reason. A restore's sum kept only the first map of each table, and no longer merges rows that have another.

**Options that lost.** To take every table that is a word of the statement voids the payments in `account` for `ADD account INT`. To take the table of every `ALTER` voids payments for `ADD UNIQUE`, which is the likeliest dispute and changes no row's meaning. To void latecomers without asking could hit a record that every store has applied by then, which leaves no rows. So the command refuses while they are coming, and names any that come with the ruling.

**Cost.** Each job of an applier reads its events' headers once more, and makes one `stat` for each table.

**Still open.** The log has no rows of a cascade. So if a change that adds or drops a cascading foreign key is voided, a later delete of a parent is not counted as its dependent.

**Tests.** In `tests/fixed-bugs`: the script of this name, `restore-past-a-voided-alter-shifts-a-payment`, `void-takes-the-wrong-dependents` and `row-is-applied-to-other-columns`.
