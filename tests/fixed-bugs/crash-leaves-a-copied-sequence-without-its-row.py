"""On MariaDB, a member that was killed at the end of `CREATE TABLE ... LIKE` a sequence kept one that had no row.

A replica is to be killed at the end of the next change. Each way to get a sequence from a statement about tables is then
tried. Those also gave it a cache, which `CREATE SEQUENCE` refuses.

Expected: each is refused with 1235, and leaves nothing. Real sequences can still be made and used.
Before the fix: the member served, and a read of the sequence there got 1032.
"""

from lib import *

COLUMNS = (
    "(next_not_cached_value BIGINT NOT NULL, minimum_value BIGINT NOT NULL, maximum_value BIGINT NOT NULL, "
    "start_value BIGINT NOT NULL, increment BIGINT NOT NULL, cache_size BIGINT UNSIGNED NOT NULL, "
    "cycle_option TINYINT UNSIGNED NOT NULL, cycle_count BIGINT NOT NULL)"
)
cluster = with_probe(env=killed_at_the_end())
cluster.sql(
    "CREATE SEQUENCE numbers START 70 NOCACHE",
    f"CREATE TABLE plain {COLUMNS}",
    "INSERT INTO plain VALUES (1, 1, 9999, 1, 1, 1000, 0, 0)",
)
cluster.rest()
primary, (member, _) = cluster.roles()
cluster.arm(member)
for change in (
    "CREATE TABLE invoices LIKE numbers",
    f"CREATE TABLE invoices {COLUMNS} SEQUENCE = 1",
    "ALTER TABLE plain SEQUENCE = 1",
):
    answer = cluster.ask(change, primary)
    if answer != 1235 or "CREATE SEQUENCE" not in run.message:
        verdict(True, f"`{change}` gives {answer}")
tables, number = cluster.sql("SHOW FULL TABLES"), cluster.sql("SELECT NEXTVAL(numbers)")
expected = {("numbers", "SEQUENCE"), ("plain", "BASE TABLE"), ("probe", "BASE TABLE")}
harm = cluster.harm("SHOW FULL TABLES")
verdict(harm or set(tables) != expected or number != ((70,),), f"{tables}, the next number is {number}; harm: {harm}")
