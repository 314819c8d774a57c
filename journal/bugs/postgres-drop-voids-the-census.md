# Dropping many tables made a PostgreSQL member forget all its files

**Found by** a review of the known issues.

**How it showed.** After 100 tables were dropped, a replica crashed and its disk cut another table's file. It counted 226 of 10,000 rows.

**Cause.** Each removal cost a sync, so after about 70 the server voided the whole census instead.

**Fix.** Each file has its own [notes of pages](../postgres-page-notes.md), which go with it and with no other. Removing them needs no room on the disk, so nothing is ever voided.

**Cost.** One sync for each dropped file, however many there are. A dropped database takes two in all.

**Test.** `tests/fixed-bugs/postgres-drop-voids-the-census.py`.
