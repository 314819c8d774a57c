"""InnoDB enforces a foreign key as its cache has it, and that can differ from the dictionary, and between members."""

from lib import CONTROL, cases

PARENT = "CREATE TABLE p (id INT PRIMARY KEY, k CHAR(9), KEY (k))"
CHILD = "CREATE TABLE c (id INT PRIMARY KEY, a CHAR(9), KEY by_a (a), FOREIGN KEY (a) REFERENCES p (k))"


def new_parent(kind):
    """A dump or a migration makes the parent anew, with a key of another type."""
    return ["SET foreign_key_checks = 0", "DROP TABLE p", f"CREATE TABLE p (id INT PRIMARY KEY, k {kind}, KEY (k))"]


def dropped_index(cluster):
    """All members forget the key, and those that restart know it again."""
    cluster.script(
        PARENT,
        CHILD,
        "SET foreign_key_checks = 0",
        "DO 0" if CONTROL else "ALTER TABLE c DROP INDEX by_a, ALGORITHM = COPY",
    )
    cluster.restart(*cluster.replicas())
    cluster.ask("INSERT INTO c VALUES (1, 5)")


def optimize(cluster):
    """The same through a copy that fails, which no rule sees."""
    cluster.script(PARENT, CHILD, *new_parent("BIGINT"))
    cluster.ask("DO 0" if CONTROL else "SET STATEMENT alter_algorithm = COPY FOR OPTIMIZE TABLE c")
    cluster.restart(*cluster.replicas())
    cluster.ask("INSERT INTO c VALUES (1, 5)")


def seems_to_fit(cluster):
    """After a rebuild of the child in place the key seems to fit. A member that has restarted knows better."""
    cluster.script(PARENT, CHILD, *new_parent("CHAR(9) COLLATE utf8mb4_bin"), "DO 0" if CONTROL else "OPTIMIZE TABLE c")
    cluster.restart(*cluster.replicas())
    cluster.script("INSERT INTO p VALUES (1, 5)", "INSERT INTO c VALUES (1, 5)")


def failed_copy(cluster):
    """The rule against copies trusts that appearance. The copy fails and is void, and the primary alone forgets the key. Nobody restarts."""
    cluster.script(PARENT, CHILD, *new_parent("BIGINT"), "DO 0" if CONTROL else "OPTIMIZE TABLE c")
    cluster.script("ALTER TABLE c ADD d INT, ALGORITHM = COPY", "INSERT INTO c (id, a) VALUES (1, 5)")


cases(dropped_index, optimize, seems_to_fit, failed_copy)
