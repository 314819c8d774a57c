# One large sort deposed a PostgreSQL primary

**Found by** an independent test of scarce resources.

**Problem.** A role without rights sorted more than the disk could hold. The primary handed over or failed, and every session was closed.

**Cause.** Only commits were kept out of the disk's reserve, and temporary files were not.

**Fix.** A write to a temporary file fails as on a full disk, unless the reserve is free and half as much again. The query gets 53100, and its files go.

**Cost.** On a disk that is that full, no large sort or index build runs. A temporary table is not limited in this way.

**Tests.** `tests/fixed-bugs/sort-fills-the-disk-and-deposes-the-primary.py`.
