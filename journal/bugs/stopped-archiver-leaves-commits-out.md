# A stopped archiver left commits out, and exited with 0

**How it showed.** On SIGTERM an archiver with a slow place gave up after 10 s, with a warning. A reviewer of operations found it at da5c29de.

**Cause.** The limit was on the whole of its last work, and reaching it was no error.

**Fix.** It goes on for as long as it advances in every 10 s, also through a failover. Otherwise it exits with 1.

**Test.** `backup::obstacles::an_archiver_that_must_leave_commits_out_exits_with_1`.

**Cost.** An archiver that is stopped after its cluster takes 10 s, and exits with 1, since it cannot tell that it has all.
