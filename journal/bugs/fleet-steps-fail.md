# A fleet's documented steps failed

**Found by** an independent test of the operator's commands.

**Problem.** PostgreSQL's members could not be created from an export. `fleet balance` chose standbys. `fleet up --host` started a store for a log-only member. After a failure, `fleet up --create` could not be run again.

**Cause.** The fleet's commands had not kept up with founding rows and the kinds of members, and `--create` refuses a log that exists.

**Fix.** An export carries a founder's rows as `founding-rows`, which `--create` moves into the store. They are not exported as the store, since a later export may be copied over a running member.
Only full members are chosen as primaries, and a member's own configuration says which processes it has.
`--create` passes over existing logs only while the file `creating-HOST` says that its first run has not succeeded. After that it fails as before, so that nobody leaves it in a command line.

**Cost.** A share of PostgreSQL clusters is larger by their empty databases.

**Tests.** The script of this name in `tests/fixed-bugs`.
