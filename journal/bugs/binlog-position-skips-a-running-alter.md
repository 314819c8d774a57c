# The binlog was said to end beyond what reads showed

While an `ALTER TABLE` ran, `SHOW MASTER STATUS` lay beyond it, and reads still showed the old table. A reader that noted the position and then
read got the change in neither. The binlog server gave the log's head, which is what is chosen, and the primary commits that a little later. The same
goes for any payment. A reviewer of operations found it at da5c29de.

Outside a consistent snapshot, the binlog server now gives the primary's `synod_position()`, which the session's next read sees at least.

The test is `mariadb::binlog::positions::the_binlogs_end_is_not_beyond_what_the_next_read_sees`.

**Cost.** Each query about the binlog takes one more round trip to the primary, which was not measured. For the moment until its sessions are closed, a primary that
has just been deposed gives its own last position.
