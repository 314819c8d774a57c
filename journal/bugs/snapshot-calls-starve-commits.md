# Calls of synod_snapshot starved commits

**How it showed.** On MariaDB, twelve sessions that called `synod_snapshot()` in a loop held up a commit for over 15 s. That needs no privilege. A reviewer of transactions found it at da5c29de.

**Cause.** Each call holds the commit order for a moment. A new hold went before a commit that was waiting, so holds that overlapped never let it through.

**Fix.** The order remembers the last position that anybody has asked to commit, and a snapshot holds there.

**Test.** `mariadb::maintenance::holdups::sessions_that_take_snapshots_without_a_pause_let_commits_through`.

**Cost.** A snapshot also waits for the commits that were waiting before it. Nothing was measured.
