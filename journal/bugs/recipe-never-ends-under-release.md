# The recipe "one round trip" reconnected for ever under `completion_type = RELEASE`

**Found by** an independent test of the recipes.

**Problem.** It never paid, and gave no error.

**Cause.** Its first `ROLLBACK` closed each new connection.

**Fix.** Its `ROLLBACK` and its `COMMIT` say `NO RELEASE`, in both languages.

**Cost.** None.

**Tests.** `tests/fixed-bugs/recipe-never-ends-under-release.py`. It now makes the setting after it has connected. PyMySQL's own `COMMIT` behind an `init_command` had closed each connection before the recipe got it.
