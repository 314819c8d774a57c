# `CREATE DATABASE ... OID` could leave files for a later database

**The problem.** The server makes a database's files before their WAL. A primary that is deposed meanwhile keeps them. If the next primary makes a database with the same OID, this member
replays it into the leftovers. It was found by reading, and not reproduced.

**The fix.** The option is refused with 0A000. An OID that the server chooses is reserved in chosen WAL before any relation's file is made, so no later primary uses it again.
Clearing the folder in redo would have needed a hook for a record whose layout differs between versions, and only `pg_upgrade` needs the option.

Without the fix, the statement in `a_superuser_can_neither_promote_a_replica_nor_make_a_tablespace` succeeded.
