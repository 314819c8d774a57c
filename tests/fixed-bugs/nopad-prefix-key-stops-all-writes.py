"""One UPDATE of two rows stops both replicas, and so all writes, until an operator acts.

1. Make a table whose only index is on a prefix of a CHAR in a Unicode NOPAD collation. That index is an ordinary one
   (case `keyless`) or the primary key (case `primary_key`).
2. Insert two rows whose prefixes end in a NUL and in a tab.
3. UPDATE another column of both.

Expected: the table or a statement is refused, or every member applies the update.
Happens: the client gets OK. Each replica searches for a row by that index, does not find it (1032), and stops.
With `control` the collation is utf8mb4_unicode_ci.
"""

from lib import *


def update(cluster, key):
    collation = "utf8mb4_unicode_ci" if CONTROL else "utf8mb4_unicode_nopad_ci"
    cluster.script(
        f"CREATE TABLE notes (memo CHAR(20) COLLATE {collation}, seen INT, {key} (memo(4)))",
        r"INSERT INTO notes VALUES ('tea\0', 0), ('tea\t', 0)",
        "UPDATE notes SET seen = 1",
    )


def keyless(cluster):
    update(cluster, "KEY")


def primary_key(cluster):
    update(cluster, "PRIMARY KEY")


cases(keyless, primary_key)
