# On a PostgreSQL replica `synod_wait` gave a lower position than `synod_position()` just had

**Found by** an independent test of what SQL sessions see, in 437 and 1,660 of 5,000 requests. No row was stale.

**Cause.** One function read the server's replay, and the other the store's last report of it.

**Fix.** The wait gives at least the position of its own snapshot. The replayed LSN would not do: a commit shows a moment before the server moves that.

**Cost.** One more call to the store for each wait on a replica.

**Tests.** [The script](../../tests/fixed-bugs/postgres-wait-gives-an-earlier-position.py).
