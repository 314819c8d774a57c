# A comment of MariaDB's own hid a statement from the rules

**How it showed.** `EXECUTE IMMEDIATE 'ALTER TABLE t /*M! ADD z INT DEFAULT ? */' USING 5` succeeded on the primary. Both replicas failed it with 1064, and all writes stopped.
Some 25 other spellings of `?`, `NOWAIT` and a partition's `INTERVAL`, with nested and skipped comments, quotes and control characters, were refused or are not SQL. Who found it was not recorded.

**Cause.** The rules put the text in lower case before they split it, and `/*m!` begins a plain comment. That hid its inside from all rules on wording, from the limit on depth,
and from the checks for a dump's `DISABLE KEYS` and for `SHOW`.

**Fix.** These four keep that `M`.

**Test.** `mariadb::schema::parsing::no_spelling_hides_a_parameter_or_a_variable`. The other three checks have no such case. Deep expressions that were hidden so did no harm in 36 tries.

**Cost.** What is refused outside such a comment is now refused inside it. [These rules](../judging-schema-changes.md#what-is-still-read-from-the-text) still read text.

**Attack.** Six more spellings of a hidden parameter, with nested comments, `/*m!` and quotes in a skipped version, were all refused, and writes went on.
