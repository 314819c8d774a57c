"""Each case leaves the primary with other accounts or routines than the replicas, and no digest covers those."""

from lib import CONTROL, cases


def automatic_grant(cluster):
    """The server gives the maker of a routine EXECUTE and ALTER ROUTINE, on the primary alone."""
    rights = "ALL" if CONTROL else "SELECT, CREATE ROUTINE"
    cluster.sql("CREATE USER app IDENTIFIED BY 'app'", f"GRANT {rights} ON d.* TO app", user=None)
    cluster.ask("CREATE PROCEDURE p () DO 1", user="app", password="app")


def comment(cluster):
    """The server words the routine anew for the log, and escapes the backslash."""
    cluster.script(
        "DO 0" if CONTROL else "SET sql_mode = NO_BACKSLASH_ESCAPES", r"CREATE PROCEDURE p () COMMENT 'C:\data' DO 1"
    )


cases(automatic_grant, comment)
