# An aborted session held up a schema change

**How it showed.** On MariaDB, `mariadb::session::ids::a_transaction_that_is_aborted_while_it_prepares_a_select_cannot_commit` failed in one run of some twenty-five. Its `ALTER TABLE`
waited for an aborted session whose client did not read, and nobody closed that session. So all writes would wait until its `net_write_timeout`. da5c29de does the same.
One of the project's tests found it.

**Cause.** When any other session gives up a lock on the table, the server changes the waiting statement's state to `Waiting to execute in isolation`. That state also stays on show
after a wait, so the keeper does not close all sessions for it.

**Fix.** After five seconds in any such state, the keeper closes the sessions that are aborted and still write to their clients.

**Test.** `mariadb::session::kills::an_aborted_session_that_holds_up_a_schema_change_is_closed_whatever_state_that_shows`.

**Cost.** Such a session loses its connection instead of getting 1213. Nothing was measured. The state can still hide a wait for another kind of lock that the keeper does not know of.
