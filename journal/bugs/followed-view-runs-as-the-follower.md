# `synod follow` ran a user's function with every privilege

An independent test of rights guessed it, and the search for PostgreSQL's [like mistake](postgres-comparison-runs-a-users-function.md) on MariaDB showed it. A user of the old server made a view that called a `DETERMINISTIC` function.
The follower repeated the statement, the server ran the function to learn a column's type, and that set a global variable of the cluster. The follower then stopped.

[The rule](view-function-runs-with-appliers-rights.md) against stored programs covered appliers and internal sessions, but the follower logs in as a client. It now covers that account too.

Cost: each instruction of a client's stored program compares the user's name. That was not measured. Test: the script of this name.
