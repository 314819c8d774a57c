"""A `REVOKE` of the grant that a routine's creator gets by itself stops `synod follow`.

The old server logs the `REVOKE`, but not the grant, so the cluster answers 1403.

With `granted`, a deployment script grants the creator `EXECUTE` instead. The cluster then never gets `ALTER ROUTINE`, and each
cut-over refuses. With `renamed`, the creator's account is renamed, with the same result.

Expected: the cut-over succeeds. The control only creates the routine.

More cases: granted, renamed
"""

import sys

from lib import CONTROL, must, verdict
from moving import OldMariaDB

old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)", "REVOKE EXECUTE, ALTER ROUTINE ON d.* FROM app")
cluster = old.adopt()
must(old.login(), "CREATE PROCEDURE pay() INSERT t VALUES (1)")
if CONTROL:
    pass
elif "granted" in sys.argv:
    old.sql("GRANT EXECUTE ON PROCEDURE d.pay TO app")
elif "renamed" in sys.argv:
    old.sql("RENAME USER app TO ledger")
else:
    old.sql("REVOKE ALTER ROUTINE ON PROCEDURE d.pay FROM app")
status, said = old.cut_over()
verdict(status, said[-450:])
