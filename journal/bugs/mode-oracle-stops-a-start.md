# No MariaDB member started with `sql_mode = ORACLE`

No release had this. `the_checks_at_a_start_pass_in_the_mode_oracle` failed, and the member's output said "Synod cannot start", with error 1064.

**Cause.** At each start, a member checks that it can tell which rows a search has found. That new check ran `BEGIN` in the operator's mode, and in `ORACLE` that word opens a block.

**Fix.** The check runs `START TRANSACTION`, which means the same in every mode. It costs nothing. The two other places that send a `BEGIN` to a member set their own mode first.
We could have cleared the mode for all the checks, but then they would no longer run under the server's own settings.

**A wrong guess.** We first suspected the new statements about time zones in the start's script.
