# A cascade into an earlier build's index on a virtual column crashed the primary

InnoDB needs such a child to be open, and the server does not open it if a `SET NULL` goes on as an update. Appliers opened all children for that reason, and so
[a broken trigger](broken-trigger-on-a-child-stops-writes.md) on any child could stop all writes. Who found it was not recorded.

Now a client's update or deletion opens each table on the way to such an index. An applier opens only those on the way from a row that it updates or deletes, which the primary has opened too.
No new cascade may lead there, since a prepared statement would not open it.

A cascade of a `NULL` into a primary key still crashed after that, with the child open. InnoDB probably computes the virtual column before it sees that the value does not fit.
So [a change of the parent's key is refused](inherited-unfit-key-wakes-at-a-restart.md) if the child's column may have no room for it, even where this value would fit.

Tests: `mariadb::legacy::inherited::a_cascade_into_a_virtual_index_crashes_no_server` and `a_broken_trigger_beside_a_virtual_index_stops_no_replica`.

A first attempt had appliers open all tables on those ways. An update whose trigger inserted into the parent still stopped them, since an applier takes all tables of a statement to be updated.

Cost, in a cluster that has such a table: those refusals, a parent that cannot be updated while a trigger on the way is broken, and appliers that decode each write set once more. That was not measured.

An attack crashed a replica with a key whose old and new values read alike, as two of an `ENUM` can. Appliers now go by each updated row, whatever its values (`a_cascade_of_a_key_that_looks_unchanged_crashes_no_replica`).
