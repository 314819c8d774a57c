# Comparing SQL with MariaDB

**Problem.** MySQL's rules for decimals, coercion and strict mode are mostly unwritten. I wrote them from memory, and needed
something that knows better. `tests/system/rowstore/sql/oracle` makes one random table and 400 statements for each seed,
a third of them prepared, and compares every answer and, after anything but a `SELECT`, the whole table.

| seeds | differences | |
|---|---|---|
| 0-31 | 7 | the first run |
| 0-399 | about 40 | most of them in what MariaDB's `DESCRIBE` does to emoji |
| 0-799 | none | after 9c3994c, and after steering the generator round what is listed below |
| 800-2999 | 1 in 1,401,796 answers | error 1916 where we say 1690; now treated as one |
| 3000-3499 | stopped at seed 3352 | on a real three-member cluster; fixed in 7d5fb76 |
| 3000-4499 | none in 955,170 answers | at 7d5fb76 |

The long runs used one store behind the real MySQL server, without a log. The test runs seeds 0-39 on a cluster.

**Our bugs.**

- *Wrong digits.* `COALESCE(c / 6, 0) * x` differed from the fourth decimal on. MySQL keeps nine digits of a quotient until
  it is shown or stored, which I had copied; but I rounded at `COALESCE`, and it does not. Fixed in 9c3994c.
- *A bad `CREATE TABLE` committed the open transaction.* MariaDB does so for some mistakes and not for others. We now check the
  statement first, so that none does (9c3994c).
- *`VARCHAR(2) DEFAULT 'ab '`* was accepted, since a row may lose surplus blanks. A default may not (7d5fb76).

**MariaDB's, which we do not copy.** Through its index, `SELECT MAX(id) WHERE id = 1.4` gives 1 and `COUNT(*) WHERE id = 2.5e0` counts a
row, so its aggregates run with the index off. `x % 3` can be a decimal `-0.00` that is unequal to `0.00`. The double 2^63 is stored
as the largest `BIGINT`. These and the rest are in docs/using/row-store.md.

**Locking aggregates and `NULL`s** came in c02cc91, which changed what every seed means. The default seeds then found the abort
that [bugs-sql](bugs-sql.md) tells of. Longer runs, on a cluster, found that an aggregate with `LIMIT 0 FOR UPDATE` still read its
rows (seed 161), and that MariaDB keeps no digits of a zero quotient (seed 74). With both mended, seeds 0-999 agree in 636,958
answers. Seed 1018 still differs: a product of 78 digits overflows here, and does not there.

**What it cannot see.** It has one session, so isolation has tests of its own. Filters are built so that they cannot fail, because
which rows a filter meets is each planner's choice; a hundred hand-written edge cases covered that once, and gave the
"stricter" list of the reference.
