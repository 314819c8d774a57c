# A spoiled header gave a wrong count of a system table

**How it showed.** A tester found it. A member with a spoiled header in `mysql/proc.MAI` passed the checks at its start, and gave a wrong `COUNT(*)` of `mysql.proc`.

**Cause.** Aria answers that from a number in the header, which has no checksum. The checks only read the rows.

**Fix.** A start compares that number with a count of the rows. If they differ, and the index agrees with the rows, it repairs the table. It never sets the rows aside for this,
since a crash or a copy might leave such a number on every member. Damage while the server runs is mended at its next start.

**Test.** `mariadb::server::copies::a_spoiled_count_in_the_header_of_a_system_table_is_mended`.

A tester of this fix found that with `sql_mode = ORACLE` in the options file no member could start a second time, since that mode has another syntax for blocks. The check now sets its own mode.
The test is `mariadb::maintenance::false_alarms::the_checks_at_a_start_pass_in_the_mode_oracle`.
It also found that a spoiled count of 1 stayed, since the server then reads one row only. The rows are now counted in a join, and the first test has that case too.

**Cost.** Each start reads those tables once more. That was not measured.
