# An option of MariaDB's hid the primary from the router

**Problem.** An operator puts `version = 8.0.36` in the options file, which is the usual way to satisfy an application that checks for MySQL.
After a rolling restart `synod status` says that all is healthy, but the router refuses every client with error 1040. The opposite case was
worse: with a version that ends in `-primary`, the router took a replica's greeting for a primary's.

**How it was known.** A script showed the first case on 0f3f3aec. The second case was found by reading.

**Cause.** The engines tell their role in different ways. The row store adds `-primary` to its version, and MariaDB sets a status flag unless it
is the primary. The router chose between the two by looking for the word `MariaDB` in the version. A comment said that a member cannot change its version. It can.

**Options.**

- Refuse the option. That takes away something that applications need, for a flaw that is the router's.
- Name the engine in `router.toml`. Existing files lack the key, and a router of 0f3f3aec refuses a file that has it.
- Let the row store set the status flag too, and look only at that. A replica of 0f3f3aec does not set it, so a new router would lead to that replica.
- Tell MariaDB by its capabilities. It leaves the lowest bit unset, which is how its own clients recognise it, and no option changes that. The row store has always set the bit.

**Fix.** The last one, in `Greeting::is_of_primary`. No member changes, so routers and members of both releases mix. That was tried by hand on both engines, in both
directions and across a switchover. A router of 0f3f3aec still has the bug.

**Tests.** `mariadb::server::settings::the_router_finds_a_primary_whose_version_does_not_name_mariadb`, and the router's `a_client_is_held_past_a_mariadb_replica_whatever_its_version_says`.

**Cost.** None.

**A review** of the router's `Protocol` found no change for MySQL's logins. Only round 0 can ask again, so they still take at most two turns.
