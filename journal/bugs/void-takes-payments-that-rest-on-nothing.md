# The void of an `ALTER` took payments that rested on nothing

**Found by** an independent test of the fixes to `dispute void`.

**How it showed.** Five payments were voided after a change of the default character set, after a foreign key to an unchanged column, or in a table whose name differed in case. [An earlier fix](void-of-an-alter-shifts-later-payments.md) had brought this in.

**Cause.** The list of harmless options was short, a reference depended on the whole table, and case was always ignored.

**Fix.** The list has more options. A reference depends only on the columns that it names. A logged name with a capital proves that the server heeds case. Also, a later `DROP` or `TRUNCATE` now ends what a void `TRUNCATE` takes.

**Options that lost.** To list the clauses that change columns would let an unknown one put values in the wrong place. An unknown option takes too much, but names it first.

**Mended later.** See [the other order of names](void-takes-payments-of-a-like-name.md).

**Tests.** The script of this name and `void-takes-the-wrong-dependents`, in `tests/fixed-bugs`.
