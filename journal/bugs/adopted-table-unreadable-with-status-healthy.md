# An adopted table was unreadable, and status said healthy

A table that was compressed with LZ4 was adopted. Members do not load that plugin, so each read got 4185, which status did not count. A reviewer of operations found it at da5c29de.

[Adoption now reads each table](adopted-damage-ends-the-cluster.md) under the members' settings, and refuses on any error. Status counts 4185 too.

The test is `mariadb::server::adoption::a_table_that_needs_a_plugin_is_not_adopted`. It costs nothing more.
