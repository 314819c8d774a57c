# A missing savepoint makes an ID unclear

**Found by** the SQL fuzzer, with seeds 150056 and 700014.

**Problem.** With autocommit off, a transaction whose first statement named a missing savepoint committed, and its ID read `unclear`.

**Cause.** Any failed request that was not a read counted as a possible payment, if no transaction was open yet.

**Fix.** A request that is only a `ROLLBACK TO` or a `RELEASE` with that error does not count. One with a semicolon still does, since a payment may follow in it.

**Cost.** None.

**Tests.** `tests/fixed-bugs/missing-savepoint-makes-an-id-unclear.py`.
