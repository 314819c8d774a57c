# The comparison ran a user's function with every privilege

A user made a view such as `SELECT ROUND(1.55, f())` with `SQL SECURITY INVOKER`, and then replaced `f`. Every member ran it with all privileges, since `SHOW CREATE TABLE`
and `information_schema.columns` open a view, and the server then evaluates `f`. `synod check` did the same on the server that it looked over. A reviewer of the runtime found it at da5c29de.

Views are now compared by those columns of `information_schema.views` that come from their files. Questions about columns rule the views out by name.
Apart from that, [no stored program runs](view-function-runs-with-appliers-rights.md) in Synod's own sessions.

Stores of earlier builds know only `SHOW CREATE`. So whoever asks says in `RowRange::is_as_stored` which way all are to answer, and members ask for the new way from
level 3 on. Had each store gone by its own idea of the level, they could have differed for a moment.

Tests: `mariadb::maintenance::views::the_comparison_runs_no_function_of_a_view`, and `looking_a_server_over_opens_no_view`, whose server has no hook.

Cost: one added field, which needs level 3. Speed was not measured.
