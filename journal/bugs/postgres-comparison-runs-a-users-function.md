# On PostgreSQL the comparison ran a user's function as a superuser

Two independent tests, of rights and of the runbooks, found it. A role gave its own table a partial index whose condition called an `IMMUTABLE` function. Within seconds every member ran that as `synod_store`, and the primary committed what it wrote.

The store sent a `SELECT` on each table, and the planner folds a table's stored expressions as the current user. The wider test showed four routes: an index's condition, an index's expression, extended statistics, and an index of a materialized view. The earlier guard covered only views.

| Option | Verdict |
|---|---|
| `SET ROLE` to the table's owner | Not built: the function can set the role back |
| Refuse every function that is not built in | Not built: any such index would stop the comparison, and every backup |
| A new SQL function in the library | Not built: existing databases and backups lack its declaration, and a standby cannot add it |
| The library scans the pages and hashes the stored bytes, when a setting is shown | Chosen. No planner or output function runs, and nothing is declared |

The sums differ from those of 97bbc832, which hashed values as text. Computing those too would have been code only for an older build. So a request and an answer each say how they sum, and a mixed set of stores refuses to compare.
Both fields are needed: an older leader would otherwise outvote the newer member.

Cost: while builds are mixed, `synod verify` and the comparison that ends `backup create` fail and say why. Speed was not measured.

Tests, in `tests/fixed-bugs`: this name, `comparison-runs-a-roles-code-as-superuser` and `postgres-own-sessions-run-nothing-of-a-users`. `postgres-releases-that-sum-differently-raise-no-alarm` plays the upgrade.
