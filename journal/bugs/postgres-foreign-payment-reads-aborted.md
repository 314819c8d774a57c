# A payment through `postgres_fdw` read `aborted`

**Found by** an independent check of clients' records.

**Cause.** The transaction had no local xid, so nothing was named. Even with one, the other server commits first, and a lookup or a crash can come in between.

**Fix.** A write to a foreign table makes the ID `unclear` at once, and waits until the log has that. So does asking for an ID afterwards.
For this a sequel's note now ends an entry by itself, with no commit record. Our first fix named the local commit, and left the gap before it open.

**Cost.** One round of the log, and such an ID is never definite. `dblink`, and `COPY` into a foreign table, were [mended later](postgres-foreign-copy-reads-aborted.md).

**Test.** [The script](../../tests/fixed-bugs/postgres-foreign-payment-reads-aborted.py).
