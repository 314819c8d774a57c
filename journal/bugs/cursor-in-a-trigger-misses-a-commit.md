# A cursor in a trigger missed a committed payment

A tester of the clients found it. The primary's store stalled for a tenth of a second while a payment was chosen, and its ID read `committed`. The trigger of a later `INSERT` then read
the balance through a cursor, got the former one, and that was committed.

**Cause.** A request that only writes asks no majority before it starts, since it locks what it reads. A trigger's plain read takes no locks, so each statement of a trigger made up for that round.
But the server reports no statement for the opening of a cursor.

**Fix.** Such a request now makes the round before it takes any snapshot, whatever takes it.

**Test.** `mariadb::reads::freshness::a_cursor_in_the_trigger_of_a_lone_write_sees_what_was_committed_before_it` fails without the fix.

**Cost.** One round to a majority for such a write, as for one whose trigger has any other statement. It was not measured.
