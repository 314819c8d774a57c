# Why the stand-in has a decimal of its own

This was written after the fact, from the code and its history. The type came with the SQL layer (d7a7abc). No reason was
recorded then, and no library was tried or timed against it.

**The problem.** Balances are `DECIMAL`s of up to 38 digits, and the stand-in must give the same digits as MySQL. Those
are not simply the exact result, rounded. A quotient keeps whole groups of nine digits until it is shown or stored, which
is why `1 / 3 * 3` is `1.0000`.

| option | against |
|---|---|
| `rust_decimal` | Its 96 bits hold 28 digits, too few for a column, let alone a product |
| `bigdecimal` | It has room for anything, but keeps its digits on the heap. MySQL's rules for scale, division and overflow would still be ours to write |
| An `i128` and a scale | It holds a column, but not the product of two |
| **A 256-bit integer and a scale** | Chosen |

So only a part is written by hand. The wide arithmetic is the `ethnum` crate's. [Ours](../crates/engines/rowstore/sql/src/value/decimal.rs)
is about 250 lines: parsing, printing, rounding and MySQL's rules. A value is copied like an integer, and an operation that
would overflow says so.

**The risk** is a wrong digit in somebody's money, and there was one: `COALESCE` rounded a quotient too early (mended in
9c3994c). The mistake was in when MySQL rounds, which a library would not have known either. It was found by
[comparing random statements with MariaDB](sql-against-mariadb.md), which is what we trust this code by.

**The limit.** MySQL's columns go to 65 digits, and the stand-in refuses more than 38. On MariaDB none of this code runs.
