# A GRANT that is denied halfway stops the primary

**Found by** an independent test of users' rights.

**Problem.** Three tries by a limited account stopped all three members.

**Cause.** The server checks the right to create or alter a grantee only when it has granted to those before. A denial is void, and this one had taken effect.

**Fix.** A `GRANT` to several accounts is refused before it is logged if it could create or alter one, unless its sender may write `mysql`. A plain grant to several stays allowed, since a missing account fails it alike everywhere. Putting the tables back would also have needed the server's caches reloaded.

**Cost.** Such a sender sends one `GRANT` for each account.

**Tests.** `tests/fixed-bugs/partly-denied-grant-stops-every-member.py`, `tests/fixed-bugs/events-keep-members-alike.py`.
