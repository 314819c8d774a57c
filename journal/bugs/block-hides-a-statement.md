# A block hid a part of a schema change from the primary

After `SET STATEMENT sql_mode = '' FOR BEGIN NOT ATOMIC ...`, or a block that was prepared in another mode, a change was parsed under `NO_BACKSLASH_ESCAPES` and logged without it.
The primary saw a comment in `COMMENT 'a\' # ', ADD h INT`. Replicas saw more SQL, ran it with every privilege, and stopped. Who found it was not recorded.

The server does not remember how it has parsed a block. So a schema change in one must have its quotes and comments in the same places in every mode and character set.
A procedure needs no such rule, since its text was checked when it was made.

Test: `mariadb::accounts::rights::no_block_hides_a_statement_by_changing_its_dialect`.

Cost: in a block, a backslash before a quote and some characters that are not ASCII get 1235, unless the change is sent with `EXECUTE IMMEDIATE`. Speed was not measured.
