# Adoption changed the time zone under an index

A server outside UTC had an index on a virtual column that was computed from a `TIMESTAMP`. Members run in UTC, so after adoption that index missed rows. A reviewer of operations found it at da5c29de.

**Fix.** Adoption checks such tables under the members' own settings, and refuses the backup if an index disagrees ([as for damage](adopted-damage-ends-the-cluster.md)).
`synod check` warns of any zone but UTC. With `default_time_zone` in `mariadb.options_file` the backup is adopted.

**Test.** `mariadb::server::adoption::tables_are_tried_under_the_members_own_settings`.

**Cost.** Adoption reads those tables once more, which was not measured. Without such an index nothing is refused, and `TIMESTAMP`s read in UTC.
