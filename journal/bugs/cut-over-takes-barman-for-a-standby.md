# A cut-over took Barman for a standby

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it showed.** The command refused a server that `pg_receivewal` streamed from under Barman's name.

**Cause.** Archivers were known by name.

**Fix.** A stream also counts as an archiver if it reports a write and no replay. One of an unknown name that has reported nothing yet is still refused.

**Test.** The script of this name in `tests/fixed-bugs`.
