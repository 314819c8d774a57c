# An aborted `CALL` denied a table from then on

**Found by** an independent check of clients' requests.

**Problem.** Beside a migration, a connection's every call of one procedure got 1146 for the table that a trigger writes.

**Cause.** The abort landed as the table was opened, and cut the parsing of its trigger short. The procedure's statement kept its list of tables, which lacked the trigger's.

**Fix.** If a routine's statement is interrupted as it makes that list, the server is told to load routines anew.

**Cost.** All sessions then parse their routines again, as after any change of a routine.

**Tests.** `tests/fixed-bugs/aborted-call-denies-a-table-from-then-on.py`.
