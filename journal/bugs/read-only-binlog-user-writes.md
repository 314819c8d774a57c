# A renamed reader of the binlog made triggers

A read-only user with `binlog = true` holds `TRIGGER` and `EVENT`, since a dump needs them. Only its name kept it from using them, and only over TCP. Once it was renamed,
it made a trigger that failed every payment. It was known before, and reviewers of the runtime and of security showed it at da5c29de.

For a view, a trigger or a stored program, the primary now looks the sender's account up. It refuses one that has the mark of a configured user and those rights, and may not create tables.
It also refuses a session whose account is gone, since that keeps its rights through a second renaming.

Test: `mariadb::accounts::configured_users::a_reader_of_the_binlog_makes_no_trigger_by_any_name`.

Cost: one query for each such statement, which was not measured. A session whose account has been dropped or renamed gets 1142 for them, and must log in again.

An attack tried `DROP TRIGGER`, `ALTER EVENT` and `DROP EVENT` from an account of another host, also in `EXECUTE IMMEDIATE` and `SET STATEMENT`. All were refused.
