"""On PostgreSQL, the ID of a pgJDBC batch that returns its keys reads `committed` though a part is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 10 payments with autocommit on and
`RETURN_GENERATED_KEYS`. The table has a `text` column, so the driver puts a Sync after each. The primary crashes while payment 6 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with 5 of them.
The control does not ask for the keys.
"""

from pgcommits import judge_a_crash_in_a_batch

PREPARE = """
    int keys = words[1].equals("False") ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS;
    PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)", keys);
"""
judge_a_crash_in_a_batch(PREPARE, "key int PRIMARY KEY, memo text", held=6, payments=10)
