# Five spellings hid something that replicas do not get

A parameter written `:1` in `ORACLE` mode, and a program's variable in backquotes in an event's schedule, stopped all writes. The rules knew only `?`, and took a quoted name for a column.
The other three were a DEL after two dashes and a blank of `latin1`, which are refused already. It was known before, and a reviewer of schema changes showed it at da5c29de.

A colon now counts as a parameter outside the body of a program, unless `=` follows. A variable can also be called `x` or `1n`, so no schedule is allowed in a program's own text.

The test is `mariadb::schema::parsing::no_spelling_hides_a_parameter_or_a_variable`. It costs `ALTER EVENT ... ON SCHEDULE` in a program, which now takes `EXECUTE IMMEDIATE`.
