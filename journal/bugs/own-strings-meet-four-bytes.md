# `DATABASE()` met an emoji otherwise than in MariaDB

Found by a tester of [an earlier fix](row-store-compares-its-own-strings-as-bytes.md).

**How it showed.** On the row store `MAX(DATABASE()) < MAX('😀')` was true, and in MariaDB false. `CONCAT(DATABASE(), MAX('😀'))` differed too.

**Cause.** MariaDB keeps its own strings in `utf8mb3`, and converts what yields to them. A plain literal that does not fit gets 1267, and any other text gets a `?` for each such character.

**Fix.** A comparison, `CONCAT` or `COALESCE` gets 1235 if it has such a string, a literal or parameter with a character of four bytes, and no column of strings. No program can want the question mark.

A tester of this fix found that `N'😀'` is `????` in MariaDB, whose `N` and `_utf8` mean `utf8mb3` too, while the row store kept the character. Such a literal now gets 1235.

**Test.** `like_mariadb::small_cases_get_mariadbs_answer_or_are_refused`, among the row store's session tests.

**Cost.** That refusal. A statement in which such a string meets a literal or a parameter is planned each time. Speed was not measured.
