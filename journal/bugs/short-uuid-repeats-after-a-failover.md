# `UUID_SHORT()` gave the same values again after a failover

A tester of the core found it. Five payments had such keys. The next primary gave the first key again, so an insert got 1062, and an upsert overwrote an acknowledged payment.

**Cause.** A value is made of the server's ID, the second of its start and a counter. Every member had the ID 1, and members often start in the same second.

**Fix.** The ID is the member's number. It is set after the operator's options, which members often share.

**Test.** `mariadb::failovers::no_member_can_give_the_short_uuid_of_another` fails without the fix.

**Cost.** A `server_id` in the options file has no effect. Binlog readers never saw it. During an upgrade member 1 still shares its ID with members of da5c29de, which matters only if they started in the same second.
