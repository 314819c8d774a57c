use super::Parser;
use super::ast::{Expr, ExprKind, Item, Statement};
use crate::Value;

fn code(sql: &str) -> Option<u16> {
    Parser::new(sql.as_bytes()).only_statement().err().map(|error| error.code)
}

/// The tree of a `SELECT`'s first item, with its structure spelled out.
fn shape(expression: &str) -> String {
    fn spell(expr: &Expr<'_>) -> String {
        let (operator, children) = match &expr.kind {
            ExprKind::Unary(operator, child) => (format!("{operator:?}"), std::slice::from_ref(&**child)),
            ExprKind::Arithmetic(operator, pair) => (format!("{operator:?}"), &pair[..]),
            ExprKind::Compare(operator, pair) => (format!("{operator:?}"), &pair[..]),
            ExprKind::List(operator, list) => (format!("{operator:?}"), &list[..]),
            ExprKind::Literal(Value::Bytes(bytes)) | ExprKind::Binary(bytes) => {
                return bytes.escape_ascii().to_string();
            }
            _ => return String::from_utf8_lossy(expr.text).into(),
        };
        format!("{operator}({})", children.iter().map(spell).collect::<Vec<_>>().join(" "))
    }
    let sql = format!("SELECT {expression}");
    let Ok(Statement::Select(select)) = Parser::new(sql.as_bytes()).only_statement() else { panic!("{sql}") };
    let Item::Expr { expr, .. } = &select.items[0] else { panic!("{sql}") };
    spell(expr)
}

#[test]
fn operators_bind_as_in_mysql() {
    assert_eq!(shape("1 - 2 - 3 * -4"), "Subtract(Subtract(1 2) Multiply(3 Negate(4)))");
    assert_eq!(shape("a OR NOT b = c AND d OR e"), "Or(a And(Not(Equal(b c)) d) e)");
    assert_eq!(shape("a NOT BETWEEN 1 AND 2 + 3 AND b"), "And(Not(Between(a 1 Add(2 3))) b)");
    assert_eq!(shape("a = b IN (1, 2) IS NULL"), "IsNull(Equal(a In(b 1 2)))");
    assert_eq!(shape("1--1"), "Subtract(1 Negate(1))");
}

#[test]
fn strings_are_unescaped_and_joined() {
    assert_eq!(shape(r#"'it''s' "\"\0\n\%" 'x;y'"#), r#"it\'s\"\x00\n\\%x;y"#);
    assert_eq!((shape("0xABC"), shape("_binary x'ff00'")), (r"\n\xbc".into(), r"\xff\x00".into()));
}

#[test]
fn comments_are_skipped_unless_they_hold_code_for_this_version() {
    assert_eq!(shape("1 /* + 2 */ + 3 -- + 4\n + 5 # + 6"), "Add(Add(1 3) 5)");
    assert_eq!(shape("1 /*! + 2 */ /*!40101 + 3 */ /*!99999 + 4 */"), "Add(Add(1 2) 3)");
}

#[test]
fn statements_are_taken_one_at_a_time() {
    let mut parser = Parser::new(b"BEGIN;; COMMIT ; nonsense");
    assert!(matches!(parser.statement(), Ok(Statement::Begin { .. })));
    assert_eq!(parser.statement(), Ok(Statement::Commit));
    assert_eq!(parser.statement().unwrap_err().code, 1064);
    assert_eq!(code("BEGIN; COMMIT"), Some(1064));
}

#[test]
fn parameters_are_counted_and_belong_to_prepared_statements_only() {
    assert_eq!(Parser::prepared(b"SELECT ?, '?' FROM t WHERE a IN (?, ?) LIMIT ?").unwrap().1, 4);
    assert_eq!(code("SELECT ?"), Some(1064));
}

#[test]
fn no_statement_can_overflow_the_stack() {
    let deep = 100_000;
    for expression in ["(".repeat(deep), "-".repeat(deep) + "1", "NOT ".repeat(deep), "1+".repeat(deep) + "1"]
    {
        assert_eq!(code(&format!("SELECT {expression}")), Some(1235));
    }
    let left_deep = (0..100).fold("1".to_owned(), |inner, _| format!("({inner}){}", "+1".repeat(100)));
    assert_eq!(code(&format!("SELECT {left_deep}")), Some(1235));
    assert_eq!(code(&format!("SELECT {}1", "1 OR ".repeat(deep))), None);
}

#[test]
fn every_prefix_of_a_statement_parses_or_fails_without_a_panic() {
    let sql =
        br"INSERT /*!40101 INTO */ `d``b`.t (a) VALUES (x'ab', 'q\'', -1.5e+3, @@session.x, _utf8'') -- end";
    assert!(Parser::new(sql).only_statement().is_ok());
    (0..sql.len()).for_each(|length| drop(Parser::new(&sql[..length]).only_statement()));
}

#[test]
fn what_is_not_supported_is_quoted_with_the_verb_of_its_statement() {
    let long = format!("BEGIN; SELECT {} FROM t GROUP BY a", "a, ".repeat(50) + "a");
    for (sql, quoted) in [
        ("SHOW CREATE TABLE p", "'SHOW CREATE TABLE p'"),
        ("COMMIT; drop VIEW v", "'drop VIEW v'"),
        ("ALTER TABLE t ADD a INT", "'ALTER TABLE t ADD a INT'"),
        (&long, "'SELECT ... GROUP BY a'"),
    ] {
        let error = Parser::new(sql.as_bytes()).next_few().pop().unwrap().unwrap_err();
        assert!(error.message.contains(quoted), "{error}");
    }
}
