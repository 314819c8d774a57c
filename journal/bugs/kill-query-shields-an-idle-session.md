# KILL QUERY shielded an idle session

**How it showed.** On MariaDB, after a `KILL QUERY` had found its session idle, a `KILL` said OK and the session lived. That defeated the member's own `KILL` too.
A fenced session stayed open with its locks. One that held `LOCK TABLES` was not evicted, so a schema change waited for it, and all writes behind that. Who found it was not recorded.

**Cause.** With a replication library loaded, the server puts each `KILL` aside until its victim ends a statement. While one is put aside, the next only replaces it.
And the keeper forgot a session as soon as its `KILL` had said OK.

**Fix.** A `KILL QUERY` of an idle session is taken back from there at once (`wsrep/src/session/interruptions.rs`). The keeper kills a session again in each round until it is gone.

**Tests.** `mariadb::session::kills`. Both fail without the first change. No test needs the second, which is for a `KILL` that comes as an interrupted statement ends.

**Cost.** The library uses two more of the server's functions. Nothing was measured.
