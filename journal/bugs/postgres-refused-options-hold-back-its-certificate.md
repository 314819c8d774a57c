# PostgreSQL got no new certificate beside refused options, and served one that its store had refused

**Found by** independent tests of the operator's tools and of the runbooks.

**Problem.** With a relative include in its options file, a running server got no new certificate, and its member ended at the next switchover. A wrong or expired `tls` folder was refused by the store, but served by PostgreSQL. Clients that verify the server were locked out in both cases.

**Cause.** The settings were written as a whole, from the files as they were, at each reload and each start of the server. One refusal stopped all of it, and the certificate was never checked.

**Fix.** The store remembers the last options and the last certificate that it has accepted, each by itself, and gives those to the server in place of refused ones. It checks the certificate files as it does for itself. A store that starts with refused options still refuses to.

**Cost.** None. The refusal shows in the store's log, and not in status. A mistake that only the server itself finds in the options still stops its next start.

**Tests.** `tests/fixed-bugs/postgres-refused-options-hold-back-its-certificate.py`, and `postgres-serves-a-certificate-that-its-store-refused.py` beside it.
