# PostgreSQL ignored the operator's rules for logins

**Found by** an independent test of operating a cluster.

**Problem.** With `hba_file` in the options file, a role that those rules reject logged in, and nothing named the setting.

**Cause.** The store gives its own file on the command line, which outranks the options.

**Fix.** The store refuses an options file that sets `hba_file` or `ident_file`, also in a file that it includes, and says how to bar a role.

**Cost.** A store with such a file does not start until the line is removed.

**Tests.** `tests/fixed-bugs/postgres-ignores-the-operators-login-rules.py`.
