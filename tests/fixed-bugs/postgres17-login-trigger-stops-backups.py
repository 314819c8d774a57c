"""On PostgreSQL 17 and 18, a login trigger that works for every client stops the comparison of members, and so every backup.

It is played on request. It needs PG17_PROGRAMS and PG17_LIBRARY: see pgkit.py. It takes minutes.

1. An event trigger `ON login` refuses the roles that are listed in a table. It only reads, and the table is empty.
2. Clients log in on all members.
3. `synod backup create`.

Expected: it succeeds.
What happens: the store's own sessions run the trigger too, with another `search_path`, and cannot log in.
With `control` the trigger names the table's schema.
"""

from lib import CONTROL, WORK, verdict
from pgkit import Pg

TABLE = "public.suspended" if CONTROL else "suspended"

cluster = Pg().create(major=17)
cluster.roles()
cluster.admin(
    "CREATE TABLE suspended (who name)",
    "GRANT SELECT ON suspended TO PUBLIC",
    f"""CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql AS
        $$BEGIN IF session_user IN (SELECT who FROM {TABLE}) THEN RAISE 'suspended'; END IF; END$$""",
    "CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()",
)
for member in cluster.members:
    cluster.catch_up(member)
status, said = cluster.command("backup", "create", "--to", f"{WORK}/place", timeout=200)
verdict(status, f"the backup gave {status}: {said[-400:]}")
