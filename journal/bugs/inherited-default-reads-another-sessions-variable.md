# An earlier build's default from a user variable read another session's

Such a default points to the variable of the session that has opened the table, and the server gives the open table to the next session. That one inserted a wrong value, or crashed if the first had ended.
Who found it was not recorded.

Such a table is now closed when its statement has done with it.

Test: `mariadb::legacy::inherited::a_default_from_a_user_variable_reads_that_of_the_session_that_inserts`.

Cost: each statement opens that table anew. Opening any table whose default is an expression reads its definition once more. Neither was measured.
