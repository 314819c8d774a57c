# Adopted damage ended the cluster

One bad page in a backup went to every member. The cluster took payments until a query met it, and then all members set their rows aside. Adoption had looked only at definitions.
A reviewer of operations found it at da5c29de.

It now starts a member's server on the copy, as a restore does, under the members' own settings. That reads a row of each table and every page, and runs `CHECK TABLE ... EXTENDED` where
a virtual column is indexed. Any error refuses the backup. So an index that was computed in another time zone is refused too.

The tests are `a_damaged_page_is_not_adopted` and `tables_are_tried_under_the_members_own_settings`, in `mariadb::server::adoption`.

Adoption takes one more reading of all rows, while the old server's writes are stopped. That was not measured. It needs the library, and any `mariadb.options_file`, on its own machine.

An attack damaged rows and indexes of compressed tables, and of tables in the format from before 10.5. All were refused, and a sound backup with indexed virtual columns and an open transaction
was adopted. `synod check` said nothing of the time zone, and now warns of any but UTC.
