# A database's comment outvoted a member that had restarted

The server caches a comment as the statement gave it, and reads it back from `db.opt` without a last blank, or only up to a line break. So a member
that had restarted differed, and was rebuilt. That cache is now [emptied after each schema change](failed-alter-database-stops-writes.md), so every
member has what the file says. A reviewer of the runtime found the bug at da5c29de.

Test: `mariadb::schema::caches::a_database_is_what_its_file_says`. Cost: the last blank is lost at once, and not at the next start.
