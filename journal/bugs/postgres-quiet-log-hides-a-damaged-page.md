# A quiet log hid a damaged PostgreSQL page

**Found by** an independent test of the core.

**How it showed.** With `log_min_messages = fatal`, clients got `invalid page in block` for all of 45 s, and nobody took over.

**Cause.** The library learned of a wrong checksum only from the server's log.

**Fix.** The library [checks the checksum itself](postgres-setting-spreads-a-damaged-page.md), so the setting need not be pinned.

**Test.** `tests/fixed-bugs/postgres-quiet-log-hides-a-damaged-page.py`.
