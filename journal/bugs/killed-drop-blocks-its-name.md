# A kill in `DROP TABLE` blocked the table's name

A member was killed as InnoDB was about to delete a dropped table's file. It came back without the table, but with the file. From then on `CREATE TABLE` of that name failed there with 1005,
"Tablespace already exists". The server's recovery had deleted the file for a table that was just written, and not for one that had lain unused since the start. Who found it was not recorded.

A recovery that finds a `DROP` whole now deletes that file, if the statement names it, it has no definition, and InnoDB knows no such table.

Test: `mariadb::schema::last_copy::a_kill_in_a_drop_of_one_table_leaves_its_name_free`. Cost: one more start of the server in such a recovery, which was not measured. A file that an earlier build has left stays.

An attack killed a replica as it deleted either file of a dropped table. Tables of that name in other databases or in another case, and tables with encoded names, kept their rows, and no member was rebuilt.
