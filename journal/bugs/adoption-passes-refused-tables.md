# Adoption passed tables that could not have been created

`synod check` and adoption said nothing of a default from a user variable, a default from a sequence behind a quoted text, a system-versioned table with a `FULLTEXT` index, history in partitions by `LIMIT` or `AUTO`,
or a hashed key beside partitions. Such tables crash a server, or make members differ. The check had a list of its own, which had fallen behind the rules for schema changes.
Who found it was not recorded.

It now names each, and tables that have a name of Synod's rehearsals. Run on a cluster, it names those that an earlier build has let in. It does not change them. Adoption also reads line breaks in a definition
as such, where it saw the client's escapes.

Test: `mariadb::server::adoption::each_table_that_could_not_be_created_is_named`.

Cost: such a database must be mended before it is adopted.

The first attempt had the server strip the quoted texts with `REGEXP_REPLACE`. The server went away once in that query, for a cause that was not found, so the command now reads the defaults itself.
