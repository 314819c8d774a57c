# One lost write took a payment from all PostgreSQL members

**Found by** a review of the known issues, which said only that such a page is served until it is compared.

**How it showed.** A replica's disk lost one page's last write. It became the primary, and another row on that page was updated. All three members then lacked the payment, and `synod verify` passed.

**Cause.** An old page has a valid checksum, and its first change after a checkpoint logs all of it.

**Fix.** The [notes of pages](../postgres-page-notes.md), where the options and the cost are. The server stops as it reads the page, and its member is rebuilt.

**Tests.** `tests/fixed-bugs/postgres-lost-write-spreads-to-all.py`, and `a_page_whose_last_write_the_disk_has_lost_is_never_served`, which had been expected to fail.
