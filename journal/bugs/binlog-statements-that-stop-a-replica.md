# Statements that stopped a binlog replica

**How it showed.** A replica stopped at `/*!50000 CREATE TABLE copy LIKE tmp */`, at a view of a view, and at `SET STATEMENT innodb_strict_mode = 0`.

**Cause.** The first was cut before the comment's end when its columns were spelled out. The others are a stock replica's ways: it needs a view's definer, and no event carries that setting.

**Fix.** The start of a copy is put together from its words, without comments. The other two are open. The replica stops with an error that names the cause, and no change to the stream was found that would avoid it.

**Test.** `mariadb::binlog::statements`.

**Cost.** None.
