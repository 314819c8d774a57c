# Replicas dropped one SQL mode

A routine that was made under `NO_DIR_IN_CREATE` had that mode on the primary alone, and `synod verify` said that the members differ. An applier keeps its own value of that one mode.
A schema change is now refused unless the session's value is the server's.

`mariadb::rules::variables::each_sql_mode_is_refused_or_leaves_the_members_alike` found it, and shows it. That test and `each_session_variable_is_refused_or_leaves_the_members_alike` walk the server's
own lists, and run a small migration under each entry, in a session and under `SET STATEMENT`. They try one other value of a number or a text, and one setting at a time.

The lists in `context.rs` let any variable pass whose name began like a listed one, any that has no global value, and any mode. They now spell each name out, so that whatever a later server adds is refused.
If that is a variable without a global value, all schema changes are, until it is listed. It costs only these refusals.
