# Readers that compare binlog coordinates lost rows

**How it showed.** Other databases' bug reports named readers that compare names and offsets. At 0f3f3aec, `pipelinewise-tap-mysql` 1.6.0 got none of the 1,000 rows of one `INSERT`, saved its place after them, and exited with 0.
After eight switchovers it also skipped a row in the file `.1020000000000`, which follows `.910000000000`. By GTID it did not start at all.

**Cause.** The events of a large transaction had offsets beyond the end that `SHOW MASTER STATUS` reported, where a batch reader stops. File numbers had no fixed width. No GTID had the server's `@@server_id`.

**Fix.** [The design](../binlog-coordinates.md) gives the coordinates the properties of a stock server's, and lists the options and what went wrong on the way.

**Tests.** `mariadb::binlog::tap` runs that reader by offset and by GTID through twelve switchovers, and fails against 0f3f3aec. `mariadb::binlog::positions::readers_go_on_from_a_former_name` covers saved places.
The crate's own tests check the order of names across every width of epoch, and the offsets of transactions with up to 300,000 events.

**Cost.** Files have new names, and there are twice as many. A reader that looks its saved name up in `SHOW BINARY LOGS` needs a new place once.
