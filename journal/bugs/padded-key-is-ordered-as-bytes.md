# The row store ordered a padded key as bytes

Found by the author of [the fix for collations](row-store-ignores-collations.md), which left it over.

**How it showed.** With a `CHAR` key in `utf8mb4_bin`, `ORDER BY` put `'a'` before `'a\t'`, and MariaDB puts it after. By the same cause, `k < 'a\t'` held for the key `'a'`.

**Cause.** Keys are stored and sought as bytes. MariaDB pads the shorter text with blanks, which gives another order just where the longer goes on with a character below the blank.

**Fix.** No such character takes part in the order of such a key. An `INSERT` or an `UPDATE` that would put one in the key gets 1235, and so does a `<`, `<=`, `>`, `>=` or `BETWEEN` of the key and a text that has one.
Tests for equality were right, and still work.

**Test.** `like_mariadb::a_padded_key_is_never_ordered_against_a_character_below_the_blank`, among the row store's session tests.

**Cost.** Those refusals, which name `utf8mb4_nopad_bin`. A key that an earlier build has stored with such a character keeps its place. Speed was not measured.
