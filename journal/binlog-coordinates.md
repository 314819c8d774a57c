# Binlog coordinates that behave like a stock server's

The binlog server keeps no state, so each name and offset is [a function of the epoch and the position](binlog.md#offsets-without-files). The first design asked only that a reader
can *resume* from its coordinates. Readers also *compare* them, and at 0f3f3aec that [lost rows](bugs/binlog-coordinates-lose-rows.md).

| readers rely on | at 0f3f3aec | now |
|---|---|---|
| Offsets rise within a file, and none passes the reported end | A transaction of over 100 kB ran into later slots | Its events are squeezed into its slot |
| Offsets fit a signed integer | They reached 4,000,100,000 | A file has 20,000 slots, so they reach 2,000,100,000 |
| Names rise as text | The number grew a digit at epochs 100, 1,000 and so on, and the `-` of an era sorts below the dot | The number always has 18 digits, and an era follows a `_` |
| Some GTID has `@@server_id` | None had | `@@server_id` is that of the last GTID, as after a stock failover |

## Large transactions

| option | why not |
|---|---|
| True byte offsets | They need an index in the log, or a scan from the file's start, which may be trimmed |
| A new file after each large transaction | `SHOW MASTER STATUS` would need the same scan to know the present name |
| A file for each transaction | A replica begins a relay log at each rotation, and readers want their file in `SHOW BINARY LOGS` |
| Slots of 1,000,000 | That is 15 files a second at 30,000 commits, and ten times the padding for `mariadb-binlog`. Transactions can still be 144 MiB |
| **Spread the events evenly over the slot** | Chosen. The GTID and the `BEGIN` keep their true sizes, since Debezium resumes at the `BEGIN`'s end minus its size |

A slot has about 79,900 offsets for this, because its last 20,000 show [rulings](bugs/binlog-reader-is-stopped-wrongly.md). With more events, the annotations and then the table maps share their predecessor's offset.
With more events of rows than that, those shared too at first, and a reader that skips whatever does not rise lost rows. [Such statements are now joined, or the reader gets an error](bugs/binlog-coordinates-lose-rows.md#attack).

**A wrong guess.** At first no squeezed offset could be resumed from, since I took it that readers save the ends of transactions. `pipelinewise-tap-mysql` saves the end of the last event with rows that it wanted,
so its second run after a large transaction got error 1236. Every offset that names one event is now served. So the layout must not depend on what a reader has asked for, such as annotations.

**Replicas keep the old layout.** A stock replica adds up the bytes that it gets, and takes a stated offset only if that is higher. Its count runs over the slot whatever it is told, so it still needs the mark in the file's name.
Any reader that registered used to count as a replica, but libraries register too, and that tap took the mark for a later file. A replica is now a reader that has registered and has sent `SELECT UNIX_TIMESTAMP()`,
as the server's own code does on each connection. Both signs are in the session already, and need no setting.

## Places that were saved at 0f3f3aec

GTIDs are as they were. Names had to change, because half of each old file lay above 2^31. The new number begins with 99, so that it sorts above the old ones both as text and as a number, and 18 digits still fit
the `long` that Debezium parses. An old name has at most 16 digits, so the two cannot be confused.

A reader with an old name is served in that file until the next transaction begins, and is then rotated. Renaming it at once would not do. A replica that is inside a transaction would join the old name to a new offset,
and `mariadb-binlog` ends without a word at a name other than its own. So that tool keeps the old name until the file ends. An old name that sorts above the new one, as at epoch 991, gets an error with the new place.

Old names are not listed in `SHOW BINARY LOGS`, since a tool that copies every listed file would get each transaction twice. By their sources, Debezium and the tap look their file up there, and so stop with an error of their own.

**Tried by hand, once.** A cluster of 0f3f3aec had eight writers, and two replicas by file and offset, one with parallel apply. Their connections were broken inside a large transaction at offset 2,333,204,979,
and the binlog server was replaced by this one. Both went on, and ended with the primary's checksums after 32,309 commits. Debezium was killed at row 9,000 of a transaction of 12,000, and delivered the rest on its restart.
