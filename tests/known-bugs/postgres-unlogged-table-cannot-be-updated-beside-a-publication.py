"""UPDATE and DELETE fail on a new UNLOGGED table without a key, if the database has a publication FOR ALL TABLES.

PostgreSQL leaves unlogged tables out of publications. Synod makes them logged, so they are published, and need a replica identity.

Expected: a job's staging table works as on a stock server. The control has no publication.
"""

from lib import CONTROL, verdict
from pgmember import Members

c = Members().create(conf="wal_level = logical")
c.roles()
if not CONTROL:
    c.admin("CREATE PUBLICATION changes FOR ALL TABLES")
c.sql("CREATE UNLOGGED TABLE staging AS SELECT 1 n")
answers = [c.ask("UPDATE staging SET n = 2"), c.ask("DELETE FROM staging")]
verdict(any(answers), f"the update and the delete got {answers}")
