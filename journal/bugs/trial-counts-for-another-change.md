# Another session's trial counted as a part of a change

Before a change that a crash can split, a member sums its definitions and InnoDB's dictionary. If every copy is set aside, it takes its own back if
those sums are unchanged. They included the tables on which another session was trying out a `CREATE OR REPLACE`, so a sound copy could stay aside.
This was found by reading. Those tables are now left out, and so are the hidden ones of full-text indexes, which do not have the trial's name. Who found it was not recorded.

Test: `mariadb::maintenance::false_alarms::another_sessions_trial_is_no_part_of_what_a_change_began_with`. Cost: with 5,000 tables the query took 0.8 s and
not 0.4 s, in one run each on a busy machine.
