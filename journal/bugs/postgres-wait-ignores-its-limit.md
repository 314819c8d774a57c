# `synod_wait` ignored its time limit

**Found by** independent tests of what SQL sessions see.

**Problem.** It never gave up with `client_connection_check_interval` set, beside a paused store, or on a primary without a majority. Nor did a lookup in the first two cases.

**Cause.** Each signal began the call to the store anew. Only the store kept the time. And the gate held the error for a confirmation.

**Fix.** The call survives signals, and the session gives up by itself a second after the limit. The gate lets that error pass if the wait is the whole statement, and nothing before it is held. The message no longer names the position, which may have been read from rows.

**Cost.** A store that is over a second late now gives 55P03 or `pending`. A wait that is part of a larger statement still needs a majority to fail.

**Tests.** `tests/fixed-bugs/postgres-wait-ignores-its-limit.py`, `tests/fixed-bugs/postgres-wait-beside-a-frozen-store-ignores-its-limit.py`, `tests/fixed-bugs/postgres-wait-without-a-majority-ignores-its-limit.py`.
