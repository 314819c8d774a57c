# A payment behind a notification committed after its lookup

**Found by** an independent test of the fixes to PostgreSQL's transaction IDs.

**Problem.** A client took an ID, sent a notification, and began to pay. The lookup said `unclear`, and the payment then committed. So it did behind `setval`, `DISCARD PLANS`, or nine more IDs.

**Cause.** An `unclear` ID stays open to lookups until its attempt ends. Any commit with an effect counted as that end, and so did any `DISCARD`. And a session's slot has room for eight such IDs, so the ninth pushed the first out.

**Fix.** Only a commit of lasting rows ends the attempt, or `COMMIT`, `ROLLBACK`, `DISCARD ALL`, or another `DISCARD` behind `RESET ALL`, which is how some pools pass a session on.
IDs beyond the eighth share one number in the slot, and a table in shared memory leads from each of them to that.
Refusing a session further IDs was considered and dropped: a client that pays only by `dblink` never ends an attempt.

**Cost.** The lookup of an ID under which only a notification was sent closes its idle connection, and another role's says `pending`. The table has a million entries, and takes memory only where it is used. An ID drops out of it if another that did not fit its slot is a multiple of 1,048,576 numbers later.

**Tests.** `tests/fixed-bugs/postgres-payment-behind-a-notification-passes-its-lookup.py`, and `each_of_many_former_ids_stops_its_session_and_no_other_id_does`.
