"""On PostgreSQL, the ID of a pgJDBC batch reads `committed` though most of the batch is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 1,000 payments with autocommit on.
The primary crashes while payment 900 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with a part of them. The driver has put a Sync of its own after each 255 or so.
The control sends the batch inside a transaction.
"""

from pgcommits import judge_a_crash_in_a_batch

OPENING = 'session.setAutoCommit(words[1].equals("False"));'
PREPARE = 'PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)");'
judge_a_crash_in_a_batch(PREPARE, "key int PRIMARY KEY", held=900, payments=1000, opening=OPENING)
