# Readers that compare binlog coordinates lost rows

**How it showed.** Other databases' bug reports named readers that compare names and offsets. At 0f3f3aec, `pipelinewise-tap-mysql` 1.6.0 got none of the 1,000 rows of one `INSERT`, saved its place after them, and exited with 0.
After eight switchovers it also skipped a row in the file `.1020000000000`, which follows `.910000000000`. By GTID it did not start at all.

**Cause.** The events of a large transaction had offsets beyond the end that `SHOW MASTER STATUS` reported, where a batch reader stops. File numbers had no fixed width. No GTID had the server's `@@server_id`.

**Fix.** [The design](../binlog-coordinates.md) gives the coordinates the properties of a stock server's, and lists the options and what went wrong on the way.

**Tests.** `mariadb::binlog::tap` runs that reader by offset and by GTID through twelve switchovers, and fails against 0f3f3aec. `mariadb::binlog::positions::readers_go_on_from_a_former_name` covers saved places.
The crate's own tests check the order of names across every width of epoch, and the offsets of transactions with up to 300,000 events.

**Cost.** Files have new names, and there are twice as many. A reader that looks its saved name up in `SHOW BINARY LOGS` needs a new place once.

## Attack

Three ways were left to lose rows with exit status 0. Each has a test in `mariadb::binlog::large`, which failed so without its fix.

**More events than offsets.** A reader that skips what does not rise got 79,907 of 90,000 rows that one transaction had inserted one by one. Now neighbouring statements with the same table and kind of change are joined into
events of 8 kB, once a transaction has 79,000 events (`joining.rs`). If rows still share an offset, as when two tables alternate, a reader by offset gets an error that names its GTID.
Debezium and the tap got every row of a transaction with 150,000 statements.

| option | why not |
|---|---|
| Only the error | The tap and Debezium lose nothing there, and Debezium has no GTIDs. Every bulk load by single rows would cost it a snapshot |
| Spare the readers that are known not to compare | A program on top of such a library sends the same bytes |
| Sort the rows by table, so that all can be joined | That breaks the order of parents and children |

**`mariadb-binlog --stop-position`** ended inside a transaction of 500 kB, when it was given an offset beyond it. The tool adds up the bytes that it gets, nothing can lower that count, and it never says whether it has a place to stop.
So the stream now ends with an error before a transaction that does not fit its slot, whenever the tool reads by offset and without `--stop-never`. A stop just before that transaction still succeeds.
That also refuses a plain read of a whole file, which lost nothing. The message has the GTID to go on from. An error *after* the transaction would never be read. The tool takes a GTID that ends in 0 for none, so it cannot start before the first transaction that way.

**A replica's marked name.** A replica that stops in a large transaction shows a name such as `...-40003`. Given that place, the tool saw a rotation to another name, and ended with nothing printed. Only replicas are now served under such a name, and others are told the plain one.

**What held.** With places that they had saved at 0f3f3aec, the tap and Debezium both refused to start after the upgrade, and named the file that they missed.
Five places around a record that 0f3f3aec had voided got the same answers under their former names after the upgrade. A stock replica's count runs over a slot, but `START SLAVE UNTIL` stopped after just the right rows
at the ends of large and small transactions, with and without parallel apply. A replica that was given one squeezed offset got error 1236.

**Joined events were replayed.** One transaction had about 47,000 statements, which became 2,127 events with rows. It had updates and deletes that depend on their order, unique keys, cascades, a table that refers to itself,
changes of `foreign_key_checks`, a versioned and a partitioned table, and tables of 250 to 600 columns. `mariadb-binlog` fed it to a stock server, and all 14 tables then had the primary's rows. So had a stock replica, which gets the events unjoined.

**The crate's tests were run on the sources of 0f3f3aec.** That of names fails with `.1010000000000` after `.990000000000`, and that of offsets at its first large transaction.

**What is left.** In a squeezed transaction an event's end minus its size need not rise, since the sizes are true and the slot is smaller than their sum. Debezium shows that number as `pos`.
