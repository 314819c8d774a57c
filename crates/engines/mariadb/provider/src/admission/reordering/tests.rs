use std::sync::Arc;

use synod_mariadb_server::ColumnTraits;

use super::plan::{movable, order};
use super::statements::TableName;
use super::tables::{Column, Table};

/// Each has the key `id`, and the columns `n` and `at`. The key of `s` is a string, `c` is a child of `a`, `d` dates its
/// new rows, and `u` its updates too.
fn table([_, name]: TableName) -> Option<Arc<Table>> {
    let &[letter] = name? else { return None };
    let column = |name: &str| {
        let traits = ColumnTraits {
            is_integer: letter != b's',
            may_take_time: name == "at" && b"du".contains(&letter),
            notes_updates: name == "at" && letter == b'u',
            ..ColumnTraits::default()
        };
        Column { name: name.into(), traits, is_in_primary_key: name == "id", is_guarded: name == "id" }
    };
    let parents = Vec::from_iter((letter == b'c').then_some(b'a'.into()));
    Some(Arc::new(Table { id: letter.into(), parents, columns: ["id", "n", "at"].map(column).into() }))
}

/// `heats` has those of the first updates.
fn planned(request: &str, heats: &[u32]) -> Vec<usize> {
    let mut heats = heats.iter().copied();
    order(&movable(request.as_bytes(), table, |_| heats.next().unwrap_or(0)).1)
}

#[test]
fn the_hottest_row_comes_as_late_as_it_can() {
    let payment = |accounts: &str, entries: &str| {
        let updates =
            [1, 2, 3].map(|id| format!("UPDATE {accounts} SET n = n - 1 WHERE id = '{id}';")).concat();
        format!("BEGIN; {updates} INSERT INTO {entries} (id) VALUES (7), (8); COMMIT")
    };
    assert_eq!(planned(&payment("a", "e"), &[5, 0, 2]), [0, 2, 4, 3, 1]);
    assert_eq!(planned(&payment("a", "e"), &[0, 0, 0]), [0; 0]);
    assert_eq!(planned(&payment("a", "c"), &[5, 0, 2]), [0, 2, 3, 1]);
    assert_eq!(planned(&payment("a", "d"), &[5, 0, 2]), [0, 2, 3, 1]);
    assert_eq!(planned(&payment("s", "e"), &[5, 0, 2]), [0, 4, 1, 2, 3]);
    assert_eq!(planned(&payment("u", "e"), &[5, 0, 2]), [0, 4, 1, 2, 3]);
}

#[test]
fn only_a_plain_statement_on_other_rows_passes_an_update() {
    let passes = |second: &str| {
        !planned(&format!("UPDATE a SET n = 1 WHERE id = 1; {second}; COMMIT"), &[1]).is_empty()
    };
    for statement in [
        "update `bank`.`a` set `a`.`n` = (`a`.`n` + -1.50), at = NULL where a.id = 2 AND n >= 3 * 4",
        "UPDATE e SET n = 1 WHERE id = 1",
        "INSERT INTO e VALUES (1, '# /* \" Zoë', '')",
        "INSERT INTO d (id, at) VALUES (1, '2020-02-02')",
    ] {
        assert!(passes(statement), "{statement}");
    }
    let conditions =
        ["id = 01", "id = '1'", "id = 1.0", "id >= 2", "id = 2 - 1", "id = 2 OR id = 1", "n = 2", "id = n"];
    let values = [
        "@a",
        "f()",
        "`now`()",
        "NOW()",
        "CURRENT_TIMESTAMP",
        "s.nextval",
        "NEXT VALUE FOR s",
        "(SELECT n FROM a)",
        "\"a\"",
        "'a\\'",
        "'a;b'",
        "1 /*! + f() */",
        "1 -- \n",
        "1 /* ; */",
        &"(".repeat(100_000),
    ];
    let others = [
        "UPDATE a SET id = 1 WHERE id = 2",
        "UPDATE e, a SET n = 1 WHERE id = 2",
        "UPDATE e SET n = 1 WHERE id = 2 #",
        "UPDATE e SET n = 1 WHERE id = '",
        "INSERT INTO a VALUES (1)",
        "INSERT INTO d (id, at) VALUES (1, '2020-02-02'), (2, NULL)",
        "INSERT INTO e VALUES (1) ON DUPLICATE KEY UPDATE n = f()",
        "INSERT INTO unknown VALUES (1)",
        "DELETE FROM e WHERE id = 2",
        "BEGIN",
    ];
    let updates = conditions.map(|it| format!("UPDATE a SET n = 2 WHERE {it}"));
    let inserts = values.map(|it| format!("INSERT INTO e VALUES ({it})"));
    for statement in updates.iter().chain(&inserts).map(String::as_str).chain(others) {
        assert!(!passes(statement), "{statement}");
    }
}
