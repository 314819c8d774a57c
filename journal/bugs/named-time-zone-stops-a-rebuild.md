# A named time zone stops a rebuild

**Problem.** With `default_time_zone = 'Europe/Oslo'`, all was well until a member lost its rows. New rows have empty zone tables, so the server refused to start, and could never fetch or replay any.

**The kind** is an option that is valid only with what the rows hold. Each start also runs the server with `--bootstrap`, which reads no table of plugins. So a variable or an engine of a plugin that only the rows name should fail the very first restart, and not lie in wait.
The time zone is the one option that I found `--bootstrap` to pass over.

**Options.**

- Refuse names. An offset has no summer time, and existing clusters would stop.
- Start in UTC, and restart once the rows have the zone. The log would be applied in the wrong zone until then, which spoils indexes on virtual columns.
- Load the zone into new rows. The log's own inserts would then meet duplicates.
- **Lend it.** The server reads its default zone once. So the machine's copy is put in under the ID 0 just before the start, and the first statements delete it.

**Cost.** A member with a named zone runs one more short check at each start. A rebuilt one uses its machine's rules for that zone until its next restart, so `tzdata` should match the tables.
A zone is lent only to a store that had that option when it first started or got new rows. Otherwise one member could take a zone in which the others cannot run a schema change.

**Test.** `settings::a_member_with_a_named_time_zone_is_rebuilt_from_the_log`. Without the loan, that member ended with "Illegal or unknown default time zone".

**Second reading.** With `Europe/Oslo` and empty zone tables, a backup, `backup verify`, a restore past a schema change, a restart and an adoption were tried by hand. All kept the zone, and a virtual index on the hour.
