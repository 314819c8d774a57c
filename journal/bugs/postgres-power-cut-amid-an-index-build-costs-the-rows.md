# On PostgreSQL, a power cut amid an index build costs the primary its rows (open)

**Found by** an independent test of the core.

**Problem.** A power cut tore a page of an index that was being built. The former primary then gave up its sound rows, and a cluster with one store served nothing.

**Cause.** Builds write pages before their WAL. The crash leaves the file as an orphan that no replay touches, and the scrub and every base backup called the torn page damage.

**A failed attempt.** At the start of a former primary, the store blanked each page that failed its checksum and had no note, if it had no LSN or its whole file had no notes.
Asking the catalog was rejected: it needs a running server, it does not show the files of prepared transactions, and a base backup would still fail.

An independent test of the fix showed that a committed file can lack its notes too: after a power cut, if a checkpoint came amid its rewrite, and after an interrupted first start of this release.
One flipped bit then had the member answer with 774 of 1,000 rows. A needless rebuild is the lesser harm, so the attempt is undone.

**Tests.** `tests/known-bugs/postgres-power-cut-amid-an-index-build-costs-the-rows.py` shows the bug. `postgres-start-after-a-power-cut-blanks-committed-rows.py` and `postgres-second-start-after-an-upgrade-blanks-committed-rows.py`, in `tests/fixed-bugs`, fail with the attempt.
