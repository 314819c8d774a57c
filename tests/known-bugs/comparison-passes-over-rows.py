"""With some kinds of key, the comparison's conditions do not follow the index's order. `synod verify` passes on members
that differ.
"""

from lib import CONTROL, Cluster, one_line, verdict

TABLES = {
    "YEAR(2)": "SELECT 1900 + seq, seq FROM seq_1_to_255",
    "CHAR(8) COLLATE utf8mb4_nopad_bin": "SELECT CONCAT(LPAD(seq DIV 2, 3, '0'), IF(seq % 2, '\\t', '')), seq FROM seq_1_to_200",
}


cluster = Cluster().create(store__compare_interval="0s")
_, (member, _) = cluster.roles()
seen = []
for kind, rows in TABLES.items():
    kind = "VARBINARY(8)" if CONTROL else kind
    if cluster.ask(f"CREATE TABLE t (id {kind} PRIMARY KEY, balance INT); INSERT INTO t {rows}") == ():
        count, said = cluster.sql("SELECT COUNT(*) FROM t")[0][0], cluster.synod("verify")
        for balance in range(60, 130) if f"same {count} rows" not in said else []:
            cluster.plant(member, f"UPDATE t SET balance = IF(ABS(balance) = {balance}, -1, 1) * ABS(balance)")
            if "hold the same" in (said := cluster.synod("verify")):
                seen.append(f"with a key of {kind}, one of {count} rows differs, and verify says: {one_line(said)}")
                break
    cluster.sql("DROP TABLE IF EXISTS t")
verdict(bool(seen), "; ".join(seen) or "verify has missed no row")
