# A `DELETE` by a double took the key's neighbours too

On the row store, `DELETE ... WHERE id = 1152921504606846976e0` deleted 164 rows of 200, where MariaDB deletes one. The column was turned into a
double, which has too few digits to tell such keys apart. A `DOUBLE` parameter did the same, also in an `UPDATE`, and on a `DECIMAL` with many digits. A reviewer of the journal found it at da5c29de.

A comparison now fails with 1235 if a double equals an exact number only for want of digits, and the statement changes nothing.
Turning the constant into the column's type was not tried, since MariaDB's answer for a `DECIMAL` depends on its plan.

The test is `sql::refusals::a_double_that_stands_for_several_keys_changes_none_of_them`.

**Cost.** Such a comparison is refused, also in a `SELECT`. Send the number as an integer or a decimal.

An attack compared 60 conditions with doubles and long strings, on keys of four types, with a stock server. None that compares a key directly took more rows than there.
With arithmetic on the key, `id + 0e0` takes the neighbours on both. `id / 3 * 3 >= 100e0` took a `DECIMAL` of 100 only here, until a quotient came to keep its spare digits beside a double.
That case is in `like_mariadb::small_cases_get_mariadbs_answer_or_are_refused`. A tester then compared 13 such conditions, on keys of five types: 60 cases had the stock server's rows, and five got 1235.
