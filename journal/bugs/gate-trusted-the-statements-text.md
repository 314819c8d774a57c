# The gate trusted a statement's text, and let unchosen rows out

Two of the MariaDB gate's exemptions went by the text that the server shows for the current statement. Both let a client read a commit that the log never chose.
A reviewer found them by reading the gate, and then showed them on a primary that was cut off. No release had them.

**Rows left with a refusal.** Synod's own 1290 and 1180 pass the gate, and the server sends a failed statement's rows in the same write as its error. The gate guessed from the first word whether there could be rows,
and took `SET`, `BEGIN` and `CALL` to have none. So `SET STATEMENT ... FOR DELETE ... RETURNING v`, and the same `DELETE` in a block, sent the unchosen value and then 1290.
The gate now measures the write, and lets it pass only if it is no longer than the error's packet. With compression it takes the length from the packet's header. The list of verbs is gone.
A longer list would not have helped, since `CALL` must get its 1290 and may return anything.

**A constant query was not constant.** `SELECT 1` and `SELECT ?` pass, so that a client can ask a member that is cut off for its role. But a write whose OK does not wait can leave an unchosen value in `@v`.
After `EXECUTE s USING @v` the server shows the text of `s`, and inside `IF @v = ... THEN SELECT 1` it shows `SELECT 1`. The exemption is now decided once, from the whole text that the client sent.

The tests could not have seen the first leak, because the client's library drops the rows that come before an error. They now read packets.
Without the fix, both sieges in `mariadb::commit::escapes` report "branch", "parameter", "returning in a block" and "returning with settings".

The cost is that a compressed client whose refused statement had rows loses its connection, since no other error can be put in that packet's place.
