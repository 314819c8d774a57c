# Three answers about numbers depended on the plan

A script that compares queries with and without indexes had left these after [the fix for rounded values](greatest-value-below-a-rounded-bound.md). A stock server has all three. Each was wider than that script showed.

## An index found one of the numbers that equal a `DOUBLE`

**Cause.** The server compares an exact number with a `DOUBLE` by rounding the number, so above 2^53 three neighbours can equal one value. An index was searched for only one of them.
A `DELETE` of a join removed one row with the index and three without, and `NOT EXISTS` erred the other way. We had taken it for a matter of `BIGINT`, but a long `DECIMAL` and a `BIT(64)` do the same.
A `BIGINT` against a literal was right all along, since the server turns that into an integer first.

**Fix** (`doubles.rs`). A value that is too coarse for its column narrows no range, and takes no shortcut for `MIN()` or `MAX()`. A lookup by key is left to constants that are not too coarse.

| option | why not |
|---|---|
| No lookup for any `DOUBLE` | Some drivers send every number as one, and `price = ?` would lose its plan |
| Refuse the statement when a lookup meets a coarse value | It would keep every plan. But the server copies a column into a key as an integer, so no hook sees the `DOUBLE` without offsets into three more classes |

**Cost.** A join of such a column with a `DOUBLE` makes a range for each row in place of a lookup, and the optimizer may order its tables otherwise. A coarse value reads the whole index. Neither was measured.

**A second script** then compared 6,000 random queries over 12 numeric types under two plans each, and 14 differed. The highest bit of a `BIT(64)` is a sign to a `DOUBLE` but not to its index, and -1 is stored as all bits.
A `YEAR` stores another column's 5 as 2005. Such bounds now narrow no range either (`a_range_that_another_column_bounds_finds_every_row`).

**What is left.** That script also found that a list which mixes a large integer with a fraction in floating point is compared as `DOUBLE`s, while the index is searched for the integer. A `DECIMAL` is also compared as a `DOUBLE` with a column of text, or with texts in `IN` or `BETWEEN`. The same hook could widen those searches, and we chose not to: there the index gives the exact rows,
which are those that the client means. `DELETE ... WHERE id IN ('...')` on a `DECIMAL(20)` key would begin to remove its neighbours. A refusal would break those programs too, and they are right today.
The right fix is an exact comparison, but the server picks the type in a function that is not virtual. The expected failures are `a_long_decimal_equals_the_same_texts_with_an_index` and `a_large_integer_is_in_the_same_mixed_lists_with_an_index`: the index gives 1 row, and a scan 3.

## `IN` was false where it must be `NULL`

**Cause.** The server copies a subquery's rows into a table with a key. If it cannot store the value in that key, it says false and does not look for a `NULL`. It had been seen for `-1` and a `BIT`,
but it holds for any number beyond the column's range, such as 5000 for a `TINYINT`. So `NOT IN` could select, or delete, rows that it must not.

**Fix** (`lookups.rs`). The server is told that the value was only rounded, as for an index. That alone would match the nearest value, since no comparison follows there. So the one search of the copy is made to miss.
Forbidding the copy would have been simpler, but `NOT IN` between an `INT` and a `BIGINT` would then take quadratic time. Each search by key in a `MEMORY` or Aria table now reads one thread-local flag.

## A `BIT` came as digits or as bytes

**Cause.** The server keeps the value of `MIN()` or `MAX()` as an integer, and sends its digits although it declares a `BIT`. Through a temporary table it sends bytes. A subquery's value was sent as digits too.

**Fix** (`bits.rs`). Such a kept value gives bytes, as its column does and its declared type says. A program that read the digits must add `+ 0`. Refusing would have broken `HAVING MAX(flag)`, which was always right.

## Tests

They are in `mariadb::reads::numbers`. Without the fixes `an_index_finds_every_number_that_equals_a_double` found 32 of 36 statements to depend on the index,
`a_value_beyond_a_copied_columns_range_may_still_be_among_its_nulls` failed at its first query, and `the_greatest_of_some_bits_comes_as_the_column_does` got `16706` for two bytes.
