# A member named its role a moment before it served

On MariaDB, just after a start, `synod_role()` could say `replica` while the next `SELECT` got 1040. The role begins a moment before the server is told that it is ready.
Now `synod_role()` waits for that, for a lease period at most. One of the project's tests found it.

It showed as a rare failure of `mariadb::commit::commits::a_member_that_cannot_apply_a_row_sets_its_rows_aside_and_starts_over` on a busy machine: in 2 of 16 runs, and in none of 55 since.
`mariadb::server::readiness::a_member_names_no_role_before_the_server_is_ready` slows the notes that the server prints in that moment. It fails with 1040 against da5c29de.
Making the server ready before waiting sessions get their role was tried first, and did not help.

**Cost.** That wait, once after a start. It was not measured.
