"""On MariaDB, a `CREATE OR REPLACE TEMPORARY TABLE` that fails has dropped the old table. The control does not say `OR REPLACE`."""

from lib import CONTROL, Cluster, failed, must, need, run, verdict

session = Cluster().create("--lease", "3s", members=1).connect()
must(session, "CREATE TEMPORARY TABLE cart (id INT PRIMARY KEY)", "INSERT INTO cart VALUES (1)")
error = run(session, f"CREATE {'' if CONTROL else 'OR REPLACE'} TEMPORARY TABLE cart (id INT, id INT)")
need(failed(error), "the statement has not failed")
rows = run(session, "SELECT id FROM cart")
verdict(rows != ((1,),), f"after the error {error}, a read of the table gives {rows}")
