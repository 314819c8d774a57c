# A payment was acknowledged and absent, after a handler had hidden its abort

**Found by** an independent test of the fixes for aborts.

**Problem.** A schema change aborted a payment inside its last `CALL`, whose handler ignored the error. A `COMMIT` in the same request then said OK, and so did `SET autocommit = 1`, `BEGIN` and a schema change.
The opposite happened too. A procedure handled the abort of its own transaction, and every later write of its connection got 1213. So did each retry of a request that ended with `SET autocommit = 1`.

**Cause.** [The session was cut off](handler-hides-a-schema-changes-abort.md), but no error had told its client. Only a request that began with `COMMIT` was refused.

**Fix.** A `CALL` or a block that has handled the abort, and has not ended the transaction, fails with 1213. That holds at every depth. If more statements follow in the request, the next one fails. So the client has always had an error, and the rules for that apply. `SET autocommit = 1` now counts among the ends in a failed request's text.

Two other ways were weighed and dropped. Failing every end but `ROLLBACK` would refuse a retry's `BEGIN`. Ending the cut in silence as the procedure returns would let the second half commit, if the procedure had only opened the payment.

**Cost.** A procedure that reports the abort as a result, without a `ROLLBACK`, gets 1213 behind that result.

**Tests.** `tests/fixed-bugs/commit-behind-a-handled-abort-says-ok.py` and `handled-abort-refuses-every-later-write.py`.
