# A named collation made the row store refuse too much

Found by a tester of [an earlier fix](row-store-compares-its-own-strings-as-bytes.md). It came with the fixes of the row store's collations.

**How it showed.** After `SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci`, which drivers send, `DATABASE() = 'bank'`, `MAX(name) = 'a'` and `COALESCE(n, '') = ''` got 1235. The release da5c29de answered them rightly.

**Cause.** Two checks took any text that is the same for all rows, or is made of numbers, for a literal whose collation matters.

**Fix.** One check is left. It applies only if no column and no string of the server's own gives the comparison its collation, and it looks at the values. The same bytes pass, and so do numerals.
For equality, so does printable ASCII that differs in more than case, blanks and the letters that some language takes for one.

**Test.** `like_mariadb::a_named_collation_refuses_only_what_it_might_change`, among the row store's session tests.

**Cost.** Such a comparison works out its operands twice, and its refusal comes at the first doubtful row. Speed was not measured. Some that a given collation would answer as bytes do are still refused, such as `'a' < 'b'`.
