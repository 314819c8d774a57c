# A closed PostgreSQL confirms a cancelled commit

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it shows.** The old server is promoted after the cut-over. A client begins with `READ WRITE`, cancels the commit that is held, and is told that it succeeded.

**Cause.** A stock server has committed before it waits for a synchronous standby, and a cancel only ends that wait.

**Fix.** The closing names a missing library in `local_preload_libraries`, which fails each login, and ends the open sessions. Synod's own sessions already override that setting, and any account can do so on purpose, unlike `session_preload_libraries`.
A login that is under way throughout the closing was [dealt with later](slow-login-passes-the-closing-of-postgres.md).

**Cost.** Reading the closed server takes an option.

**Test.** The script of this name in `tests/fixed-bugs`.
