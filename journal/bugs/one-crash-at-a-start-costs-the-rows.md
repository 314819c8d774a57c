# One crash at a start cost a member its rows

**How it showed.** A tester of the `FULLTEXT` fixes found it. Under a load on such tables, one of several dozen orderly restarts ended in "the rows are damaged", and the member was rebuilt.

**Cause.** A start runs the server briefly, twice at least, to recover and check the rows, and any failure of those runs counted as damage. One had crashed. Its output was not kept, but the kernel's record of the
address fits a race of InnoDB's own: a thread adds to the queue of the `FULLTEXT` optimizer after the shutdown has freed that. The race was not provoked again.

**Fix.** A run that dies of a signal of its own is repeated, and only the third crash counts (`launch.rs`). The race itself is the server's, and stays.

**Test.** `mariadb::maintenance::false_alarms::one_crash_of_a_check_at_the_start_costs_no_rows` has a wrapper crash the first run of each kind.

**Cost.** Rows that crash the server every time are set aside two runs later.
