# Comparing and scrubbing MariaDB's copies

The log keeps members identical only as long as every change goes through it, and every disk keeps what it was given. On MariaDB an
administrator can bypass the log, and InnoDB tolerates damage. So `synod verify` and the scrub matter more here than on the stand-in.

## Verify

`CHECKSUM TABLE` names no row, and `pt-table-checksum` sends its queries through replication, which a log of row events cannot carry.
The runtime already knows how to agree on a position and halve a range. An engine only has to hash rows in key order.

**The snapshot** is an ordinary InnoDB transaction, begun while the commit order is held at the agreed position. Writes wait for that
one statement.

**Definitions and accounts have no snapshot**: they lie in `.frm` files and Aria tables. But only a schema change alters them, and
those are in the log. So they are read just after the snapshot, and the comparison is given up if a schema change has begun since. The
other choice, holding schema changes back, would stop every write behind one for as long as a comparison takes.

They are compared as the rows of one more table, which comes first. So the halving that finds a row also finds `trigger bank.audit` or
`grant to eve@% on bank.*`. What rightly differs is left out: `AUTO_INCREMENT` counters and the state of sequences, which a rolled
back transaction advances on the primary alone; times of creation; and whether an event is enabled. Password hashes are hashed again.

**Keys are not in byte order.** The runtime used to compare two keys itself, to say which member lacks a row. Under a collation, or with
a descending key, it would have named a row that both members have. Building sort keys with `WEIGHT_STRING` would have needed a case
for every type. Now the runtime asks the stores: a row is the earlier one if the other store's first row is unchanged when it starts after it.

**A key must survive the round trip** through text, or rows are skipped in silence. A test walks tables with 16 types of key one row at a
time, over neighbours such as 0.1 and 0.10000000000000002. `FLOAT` must be widened first, `ENUM` and `SET` sort by their numbers, and text
goes back in hex with its character set. A key comes from the network and runs in a session with every privilege, so it is never spliced in as it came.

## The scrub

InnoDB finds a bad page or a missing file only when a statement needs it, fails that statement, and carries on. A replica whose damaged
page is never written would count as a good copy for ever. `CHECK TABLE` reads through the buffer pool, so it evicts the working set and
misses a bad page that is cached. `innochecksum` is meant for a server that is stopped. The page format of the last five years ends in a plain
CRC-32C, so we read the files ourselves, and read a bad page three more times in case it was being written. Files with compressed pages are
passed over.

A false alarm would be worse than none, since every member would raise it at once and set its rows aside. The test therefore scrubs full-text,
partitioned and compressed tables, and one whose file `DISCARD TABLESPACE` has removed on purpose.
