# A dropped database ended a PostgreSQL adoption

**Found by** an independent test of the operator's tools.

**Problem.** A `DROP DATABASE` on the old server stopped every member that followed it. No release had this.

**Cause.** The drop leaves a mark in the folder of the pages' notes, which rows that still follow do not have.

**Fix.** Without that folder there are no notes to forget, so no mark is made.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`.
