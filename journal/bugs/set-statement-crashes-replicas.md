# `SET STATEMENT` crashed both replicas

`SET STATEMENT default_master_connection = 'x' FOR CREATE DATABASE ...` crashed an applier as it set the variable, and again at each start.
A schema change could set any variable in this way, and an applier is no ordinary session. A reviewer of security found it at da5c29de.

Now it may set only the variables on a list in `context.rs`. Each acts after parsing, and alike in a session and in an applier. A value must be a whole number, a
quoted text or a listed word, since another word could be a variable of a stored program. A setting counts only if it is in the text that is logged.

Test: `mariadb::accounts::rights::a_schema_change_sets_only_listed_variables`.

Cost: other variables get 1235 there. Those that are logged or harmless can be set in the session, and the rest not at all. A record that an earlier build
has logged with this variable still crashes an applier, and must be voided. Speed was not measured.
