# `synod verify` passed PostgreSQL members that differed

An independent test of the runbooks changed one member's memory, in a long value or in a database that allowed no connections. The comparison took every value of over 2,000 bytes for one in a TOAST table, and passed over closed databases.

[The library now sums](postgres-comparison-runs-a-users-function.md) all bytes of a row. It also lets the store into a closed database, by changing that process's own cached row of `pg_database`.
A background worker may enter one too, but would take one of the user's `max_worker_processes`. Failing at a closed database would have let its owner stop all backups.

Cost: `template0` is compared too. Test: the script of this name, in both cases.
