# `zero_damaged_pages` emptied a page on all PostgreSQL members

**Found by** an independent test of the core.

**How it showed.** With that setting, one page of the primary failed its checksum. All members lost its 100 payments, and `synod verify` passed.

**Cause.** The server blanked the page in its memory with a mere warning, and the next insert logged it as new.

**Fix.** The library checks the checksum itself as a page is read into a buffer. Pinning the setting would not have been enough, since a superuser can set it for a session, a role or a database.
It is pinned too, with `ignore_checksum_failure` and `ignore_invalid_pages`. Each such read now computes the checksum twice, which was not timed.

**Test.** `tests/fixed-bugs/postgres-setting-spreads-a-damaged-page.py`.
