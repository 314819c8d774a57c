# Half of `tc.log` cost a member its rows

A tester of the core found it. A start that was killed, or met a full disk, could leave a member that set its sound rows aside. With a trimmed log and no other copy, the cluster stayed down.
That happened in 15 of 200 starts that were ended at a random one of their changes of files.

**Cause.** Each run of the server makes that scratch file, fills it with zeros, and only then marks it. No server starts beside one without the mark, and a fresh folder did better, so the rows were blamed.

**Fix.** A `tc.log` that has only zeros is removed before each run that checks the rows. One with anything in it is left alone.

**Test.** `mariadb::maintenance::false_alarms::half_of_the_servers_commit_log_costs_no_rows` fails without the fix.

**Cost.** None.
