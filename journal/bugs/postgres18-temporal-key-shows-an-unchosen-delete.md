# On PostgreSQL 18 a read through a temporal key showed a deletion that was never chosen

**Found by** an independent test of newer versions of the server.

**How it showed.** A cut-off primary gave one of a room's two bookings. The other's deletion never committed.

**Cause.** The gate took a scan of a whole unique key to find one row, and waited only for that row's commit. A key `WITHOUT OVERLAPS` is unique too, and GiST gives "overlaps" the number that a B-tree gives "equals". Such a scan finds many rows, and misses deleted ones.

**Fix and cost.** [Keyed reads are gone](postgres-call-confirms-a-lost-payment.md). Demanding a B-tree would have left the gate to depend on each new version's plans.

**Tests.** [The script](../../tests/fixed-bugs/postgres18-temporal-key-shows-an-unchosen-delete.py), which needs version 18, and `postgres::gate::no_read_by_a_key_opens_the_gate`.
