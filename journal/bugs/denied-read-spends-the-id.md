# A read that timed out spent the ID, and a write that could not be prepared did not

**How it showed.** A tester of the clients found both on MariaDB. A client took an ID, had a prepared `SELECT`, a `SET` or a `SHOW` fail with 1205 or 1969, and then paid.
The payment committed under another ID and the client's read `aborted`, so a lost answer would have made it pay twice. The other way round, an `INSERT` that failed at its
preparation left its ID to the next write, although the same text spends it.

**Cause.** Any statement that was denied counted as an attempt unless the server called it a `SELECT`. The server has forgotten a prepared statement's kind by the end of its request,
and has yet to learn that of a request that is denied before it is parsed. A preparation never counted unless it was denied.

**Fix.** A denied statement is no attempt if its text has only verbs of a list that begin no write. For a prepared one, that is noted as it begins.
A write whose preparation fails for its names or rights counts as an attempt. Other errors there still leave the ID alone: a driver may answer those by sending the statement as text,
and that commit must have the client's ID.

A tester of this fix found that a write which is refused as read-only at its preparation still kept the ID. That counts as an attempt too.

**Tests.** `a_read_that_is_denied_spends_no_id_however_it_is_sent` and `a_write_that_cannot_be_prepared_spends_its_id_if_it_would_fail_as_text_too` in `mariadb/session/id_owners.rs`.

**Cost.** A client that fails to prepare a write must ask for an ID again, as after any failed write.
