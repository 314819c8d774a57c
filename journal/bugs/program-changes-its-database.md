# Replicas dropped a table of another database

A procedure or a block ran `EXECUTE IMMEDIATE 'USE other'; DROP TABLE t`. The primary had looked `t` up in the first database, and checked the rights there. It logged the
statement with `other`, so replicas dropped `other.t` with every privilege, and all writes stopped. Who found it was not recorded.

The provider now notices a statement of a program that changes the default database, and refuses the schema changes that follow in it. Prepared statements keep their own database, and still work.

Test: `mariadb::accounts::rights::no_program_moves_a_schema_change_to_another_database`.

Cost: that refusal, and one more field of the server that each start searches for. Each statement of a program copies the database's name twice, which was not measured.
