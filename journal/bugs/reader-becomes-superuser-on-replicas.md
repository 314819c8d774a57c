# A comment made any user a superuser on the replicas

The primary ran what was in `/*!099997 ... */`, and checked the rights for that. Replicas skipped it, and ran a hidden `GRANT ALL` with every privilege.
The user could then read a member's key. Status stayed healthy. A reviewer of security found it at da5c29de.

Only a session runs a comment of version 99997. We looked for the bytes `!99997`, but a version may have six digits. `tokens` also skipped
digits that the server reads as SQL.

Versions now go by a list: none, below 5.7, or from 10.0.0 to 10.11.0. Every session of every supported server runs those. A comment that the
primary skips needs no rule, since the server blanks its `!` before it logs the text. The search passes over no quotes, so it does not rest on our
idea of where they end. DEL and the blanks of other character sets could hide a keyword from our rules, so they are refused outside quotes.
As a second fence, `secure_file_priv` names a folder of its own, `files`.

Tests: `mariadb::accounts::rights::no_comment_hides_a_statement_from_the_primary` and `no_account_reaches_a_members_files`.

Cost: a schema change is refused if it has a comment for 10.11.1 or later that the primary runs, or a string that looks like an unlisted comment. A client that does not speak UTF-8 must
quote names that are not ASCII. `LOAD DATA INFILE` and `INTO OUTFILE` reach only `files`, unless the options file names another folder. Speed was not measured.

An attack on this fix found a sibling. The server logs a view or a stored program without the marks of its comments, so `1 -/*!*/- 'text'` became a comment on the replicas, and a
part of the text became SQL. A view read `mysql.global_priv` there alone, and all writes stopped. Such a mark must now be set apart. Dumps with triggers, events, routines and views still load.
Test: `mariadb::accounts::rights::no_text_becomes_sql_as_the_server_drops_a_comment`.
