# Writes to an earlier build's tables stopped the replicas

The rules for tables judge only what a statement makes. So three kinds of table kept their faults after an upgrade. [An unfit foreign key](unfit-key-wakes-at-a-restart.md) woke when
replicas restarted, and they failed on a `DELETE`. [Two inserts](two-inserts-stop-all-writes.md) into partitions with a key `WITHOUT OVERLAPS` stopped them. And `DELETE HISTORY` beside a `FULLTEXT` index could crash them.
Who found it was not recorded.

Now the primary judges each row before InnoDB changes it (`provider/src/legacy/inherited.rs`), and refuses only the use that does the harm. An update of a parent's or a child's other columns goes on,
and so does a child without a parent, and a session without `foreign_key_checks`. As for new keys, InnoDB's dictionary and the definitions decide, and no cache.

We did not make `synod finish-upgrade` wait for such tables. That would mend nothing, and would keep the holes open that it closes.

Tests: `mariadb::legacy::inherited::an_unfit_key_that_wakes_at_a_restart_stops_no_replica` and `only_the_harmful_writes_are_refused_until_the_table_is_mended`.

Cost: [those refusals](../../docs/using/mariadb.md). Some of those writes had worked, as long as all members' caches agreed. The first write after a schema change reads all foreign keys and their tables' definitions,
and each row costs a look-up. Neither was measured. If the keys could not be read, rows passed unjudged for a second, which [has been mended](failed-disk-denies-a-table.md).

A default from a sequence [needed a refusal of its own](inherited-sequence-default-corrupts-memory.md): the server does its harm before any row comes to us. A cascade into a system-versioned table [was refused later](cascade-dates-history-otherwise.md).

An attack found that sound keys were taken for unfit. While a parent's column was renamed, InnoDB's list and the definition differed for a moment, and valid children got 1452 until that change had ended.
A refusal now counts only if no schema change was under way. Such a row waits for up to 2 s, and then gets 1205 (`a_key_is_not_taken_for_unfit_while_its_column_is_renamed`).
A key was also judged by the wrong table if InnoDB's list cut two names alike. It is now unfit only if no such table fits, and if no other key is listed under its name, so an unfit one can hide behind such a name
(`a_key_is_not_taken_for_unfit_since_innodb_lists_it_under_a_cut_name`).
The attack did not find a false refusal among the 214 pairs of column types that a stock server joined, nor a write that got past a true one in a rolling upgrade from `da5c29de` under load.

A second attack ran payments beside a stream of migrations, on a busy machine, with 10,000 keys in 40 tables. Each key searched the whole list for its columns, so a payment took up to 8.9 s.
Payments hold their tables while they wait, so 21 lost their sessions for holding up the next change. The list is now gone through once. The same load then lost no session, and a payment took 1.0 s as a rule and 2.6 s at most.
No test shows this, since only the time differs. Neither run had a 1205 or a hang. The rest of the wait still grows with the number of keys, and a schema that is large enough would lose sessions again.
