# A short file on the PostgreSQL primary destroyed rows on all members

**Found by** a review of the known issues, which said only that such a file is served for up to 10 s.

**How it showed.** A file was cut under the primary, and inserts followed. The server made the missing pages anew, and replicas replayed that over their sound ones. All had 8,870 of 10,000 rows.

**Cause.** The store only polled the lengths.

**Fix.** The library holds each length that the server asks for, and each read that ends early, against the [notes of pages](../postgres-page-notes.md). The cost is given there.

**Tests.** `postgres-short-file-spreads-to-all.py` and `postgres-short-file-is-served.py` in `tests/fixed-bugs`.
