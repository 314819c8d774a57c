"""On PostgreSQL, the ID of a pgJDBC batch with its own `RETURNING` reads `committed` though a part is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 10 payments with autocommit on and
`RETURNING *`. The table has a `text` column, so the driver puts a Sync after each. The primary crashes while payment 6 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with 5 of them.
The control has no `RETURNING`.
"""

from pgcommits import judge_a_crash_in_a_batch

PREPARE = """
    String returning = words[1].equals("False") ? " RETURNING *" : "";
    PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)" + returning);
"""
judge_a_crash_in_a_batch(PREPARE, "key int PRIMARY KEY, memo text", held=6, payments=10)
