# A replica's refusal did not name the primary

**Found by** an independent check of the promises.

**Problem.** A write on a PostgreSQL replica got 25006, and no address.

**Cause.** The server raises that error, and knows of no primary.

**Fix.** A replica's store puts the primary's address in shared memory ten times a second, and the gate adds it to that error's message.

**Cost.** The address can be a tenth of a second old.

**Tests.** `tests/fixed-bugs/postgres-refusal-does-not-name-the-primary.py`.
