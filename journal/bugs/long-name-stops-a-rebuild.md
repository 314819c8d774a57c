# A table with a very long name stopped every rebuild

**How it showed.** On MariaDB, with a table whose name takes 247 to 251 bytes on disk, a member that was fetching a peer's rows stopped with "File name too long".
Fifty Chinese characters are enough. No data was lost, but anybody who could create a table could keep every member from being rebuilt. It was found while another fix was being tested.

**Cause.** The recipient added `.part` to the name of each unfinished file, which then had over 255 bytes.

**Fix.** An unfinished file lies in `incoming/parts/`, named by its number in the manifest. No name of the engine's is changed any more, so an engine's own files may end in `.part` too.
The other option was a second tree of folders with the real names. Numbers need no folders.

A transfer that the previous release had begun has `.part` files among the rows, which would have been installed with them. So the file that names the donor has a new name, and such a transfer starts anew.

**Test.** `mariadb::server::copies::a_table_with_the_longest_name_is_rebuilt`.

**Cost.** A rebuild that is under way when its member is upgraded fetches all files again.

**Attack.** Tables whose files have names of 254 and 255 bytes were backed up, restored to three members, backed up from there, and verified.
