# The old PostgreSQL's own standby took writes after the cut-over

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it showed.** The restart in step 3 set off a failover to it.

**Cause.** The closing is a setting, which no standby receives.

**Fix.** `synod cut-over` refuses while another physical standby streams. It cannot see one that is disconnected or reads an archive, so the manual says to stop them all.

**Cost.** The old server has only the members as standbys during step 3. If it waits for a synchronous one of its own, its writes stop that much earlier.

**Test.** The script of this name in `tests/fixed-bugs`.
