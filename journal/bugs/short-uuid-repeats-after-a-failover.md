# `UUID_SHORT()` gave the same values again after a failover

A tester of the core found it. Five payments had such keys. The next primary gave the first key again, so an insert got 1062, and an upsert overwrote an acknowledged payment.

**Cause.** A value is made of the server's ID, the second of its start and a counter. Every member had the ID 1, and members often start in the same second.

**Fix.** Each start puts the member's number in the first byte of the server's counter.

**An attempt that was undone** gave each member its number as its `server_id`. A tester of that fix found that an upgrade, or a rollback, then disabled the scheduled events of every member but the first.

**Test.** `mariadb::apply::failovers::no_member_can_give_the_short_uuid_of_another` fails without the fix.

**Cost.** A `server_id` in the options file no longer sets a cluster's values apart from another's. During an upgrade member 1 still shares its series with members of da5c29de, which matters only if they started in the same second.
