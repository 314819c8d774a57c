# Renames made sound PostgreSQL members differ

An independent test of PostgreSQL's members renamed a schema back and forth, and the primary logged `members differ`. Three equal looks prove a difference only if no version comes back. But the table's name was compared with each page, and a name can.

Only a page's count of rows and its hash are compared now, and tables are read by their OIDs. That costs nothing. Test: the script of this name, which depends on timing.
