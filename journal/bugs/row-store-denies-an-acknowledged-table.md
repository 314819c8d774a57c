# The row store denied an acknowledged table or column to a strong session

**Found by** an independent test of clients.

**Problem.** A preparation at the readers' port got 1054 under any lag. A longer lag gave 1146, or 1049 to `USE`. A cut-off primary gave 1146 to `FOR UPDATE`.

**Cause.** These waited only for a missing name, and dropped that wait's error. A locking read was confirmed only once it had been planned.

**Fix.** A preparation that names a table waits as a read does, and passes its error on. A locking read is confirmed before an error of its planning.

**Cost.** A round for each such preparation in a strong session.

**Tests.** `row-store-denies-an-acknowledged-table.py`.
