# `MAX(NULL)` had another type than in MariaDB

Found by a tester of [another fix](named-collation-refuses-too-much.md), who sent 45,000 random expressions to the row store and to MariaDB.

**How it showed.** `@@tx_isolation < COALESCE(MAX(n), MAX(NULL))` was true on the row store, and false in MariaDB.

**Cause.** MariaDB seems to take `MAX(NULL)` for a binary string, so it compared strings. The row store gave it no type, and compared numbers.

**Fix.** `MIN` or `MAX` of what can only be `NULL` gets 1235. A column that holds `NULL` is no such thing.

**Test.** `like_mariadb::small_cases_get_mariadbs_answer_or_are_refused`, among the row store's session tests.

**Cost.** That refusal, also for a parameter that is `NULL`.
