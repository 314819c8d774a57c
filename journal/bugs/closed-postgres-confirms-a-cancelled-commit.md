# Open: a closed PostgreSQL confirms a cancelled commit

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it shows.** The old server is promoted after the cut-over. A client begins with `READ WRITE`, cancels the commit that is held, and is told that it succeeded.

**Cause.** A stock server has committed before it waits for a synchronous standby, and a cancel only ends that wait.

**Left to try.** No fix has been built. The closing could also name a missing library in `session_preload_libraries`, which bars logins. The members' and the operator's own sessions would have to override that.

**Test.** The script of this name in `tests/known-bugs`.
