# A replica accepted a dropped database, and denied an old table to a preparation

**Found by** an independent record of clients' requests, and an independent test of answers.

**Problem.** At the readers' port, `COM_INIT_DB` succeeded after an acknowledged `DROP DATABASE`, on MariaDB and the row store. A MariaDB member that was catching up from an empty disk gave 1146 to a preparation.

**Cause.** Only the denial of a database was confirmed. MariaDB reports these requests only after it has looked their names up.

**Fix.** The row store confirms first. MariaDB confirms afterwards, in `reads/hindsight.rs`, and says 1040 if a schema change has come in between. A change of database cannot be undone there, so if it proves wrong, the session gets its error and is closed.

**Cost.** A round for each change of database. A cut-off member refuses one to a session with strong reads.

**Tests.** `dropped-database-can-be-chosen.py` and `recovering-member-denies-a-table-to-a-preparation.py`.
