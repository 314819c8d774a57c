# A MariaDB replica refused `FOR UPDATE` without naming the primary

**Found by** an independent record of clients' requests.

**Problem.** The client got the server's own text about `--read-only`.

**Cause.** No `SELECT` had its 1290 replaced, because `INTO OUTFILE` gets that number for a forbidden path.

**Fix.** Only a `SELECT` that writes a file keeps the server's text.

**Cost.** None.

**Tests.** `locking-read-is-refused-without-the-primarys-name.py`.
