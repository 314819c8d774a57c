# On PostgreSQL, a power cut amid an index build cost the primary its rows

**Found by** an independent test of the core.

**Problem.** A power cut tore a page of an index that was being built. The former primary then gave up its sound rows, and a cluster with one store served nothing.

**Cause.** Builds write pages before their WAL. The crash leaves the file as an orphan that no replay touches, and the scrub and every base backup called the torn page damage.

**Fix.** At the start of a former primary, the store blanks each page that fails its checksum and that the WAL has never described: it has no note, and either it has no LSN or its whole file has no notes. Rows that have never had notes are left alone.
Asking the catalog was rejected: it needs a running server, it does not show the files of prepared transactions, and a base backup would still fail.

**Cost.** Such a start reads the pages that have no notes, which are those of unfinished builds and a few recent ones. A committed page is blanked in error only if it is damaged and has lost its note as well.

**Tests.** `tests/fixed-bugs/postgres-power-cut-amid-an-index-build-costs-the-rows.py`, and the unit test in `folder/forks.rs`.
