//! Refuses a schema change whose expressions are nested too deeply.
//!
//! The server goes through a table's expressions by recursion, and only some of those passes look at the stack. A few
//! thousand levels crash it. It cannot evaluate even 700. The `wsrep` crate stops most of those passes, but not the one that
//! resolves nested rows and aggregates. Those need parentheses, so where other words leave a doubt, this counts too little.

use synod_mariadb_server::{in_lower_case, tokens};

use crate::client_error::ClientError;
use crate::rules::expressions::is_listed;

const LIMIT: usize = 700;

/// The server's own error for an expression that is too deep.
const STACK_OVERRUN: u32 = 1436;

/// Words that put their operands one level further down.
const OPERATORS: &str = "between binary collate div in interval is like mod not regexp rlike xor";

/// Words whose operands stand side by side, however many they are.
const JOINERS: &str = "and else elseif except intersect or select then union when";

/// Words that can have joiners within an operand, as the `:` of an assignment can.
const SPANNERS: &str = "xor :";

pub fn check(events: &[u8]) -> Result<(), ClientError> {
    if synod_mariadb_record::statements(events).iter().all(|(_, text)| depth(text) <= LIMIT) {
        return Ok(());
    }
    let why = format!(
        "an expression is nested more than {LIMIT} levels deep; group its terms in parentheses, or split it"
    );
    Err(ClientError::new(STACK_OVERRUN, why))
}

/// What has been read inside one pair of parentheses, or one `CASE`.
#[derive(Default)]
struct Group {
    is_case: bool,
    /// The operators since the last joiner, and the deepest group among their operands.
    operators: usize,
    inner: usize,
    /// Whether a spanner is among those, so that they may lie above or below any other part.
    spans: bool,
    /// Of the parts since the last comma: the sum of the operators of those that span, and the depth of the deepest.
    spanning: usize,
    deepest_part: usize,
    is_joined: bool,
    /// How many of the next `AND`s belong to a `BETWEEN`.
    betweens: usize,
    deepest_item: usize,
    deepest_group: usize,
}

impl Group {
    fn end_part(&mut self) {
        let operators = std::mem::take(&mut self.operators);
        let (shared, own) = if std::mem::take(&mut self.spans) { (operators + 1, 0) } else { (0, operators) };
        self.spanning += shared;
        self.deepest_part = self.deepest_part.max(own + std::mem::take(&mut self.inner));
    }

    fn end_item(&mut self) {
        self.end_part();
        let depth = self.spanning + self.deepest_part + usize::from(self.is_joined);
        *self = Self {
            deepest_item: self.deepest_item.max(depth),
            deepest_group: self.deepest_group,
            is_case: self.is_case,
            ..Self::default()
        };
    }
}

/// About how deep the deepest expression of a statement is. The server's tree is at most twice as deep.
fn depth(text: &[u8]) -> usize {
    let text = in_lower_case(text);
    let (mut open, mut group, mut previous) = (Vec::new(), Group::default(), &b""[..]);
    for token in tokens(&text) {
        let before = std::mem::replace(&mut previous, token);
        let is_name = matches!(before, b"@" | b".");
        let is_case = token == b"case" && !is_name && before != b"end";
        match token {
            _ if open.len() > LIMIT => return open.len(),
            _ if token == b"(" || is_case => {
                open.push(std::mem::replace(&mut group, Group { is_case, ..Group::default() }))
            }
            _ if (token == b")" && !open.is_empty()) || (token == b"end" && group.is_case) => {
                group.end_item();
                let depth = group.deepest_item.max(group.deepest_group + 1);
                group = open.pop().expect("one is open");
                group.inner = group.inner.max(depth);
                group.deepest_group = group.deepest_group.max(depth);
            }
            b"," | b";" => group.end_item(),
            b"and" if !is_name && group.betweens > 0 => group.betweens -= 1,
            _ if !is_name && is_listed(JOINERS, token) => {
                group.end_part();
                group.is_joined = true;
            }
            _ => {
                // A number needs no blank after it, as in `1e0xor`.
                let is_number = matches!(token[0], b'0'..=b'9' | b'.');
                let is = |words: &str| {
                    words
                        .split(' ')
                        .any(|it| token == it.as_bytes() || (is_number && token.ends_with(it.as_bytes())))
                };
                group.operators += usize::from(is(OPERATORS) || b"+-*/%^&|~!<>=".contains(&token[0]));
                group.betweens += usize::from(is("between"));
                group.spans |= is(SPANNERS);
            }
        }
    }
    group.end_item();
    group.deepest_item
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_nest_counts() {
        for (before, after) in [
            ("", " + 1"),
            ("~", ""),
            ("NOT ", ""),
            ("", " IS NULL"),
            ("", " DIV 1e0div 1"),
            ("", " + @or"),
            ("", " AND 1 XOR 1"),
            ("", " BETWEEN 1 AND 2"),
            ("", " + CASE WHEN 1 THEN 1 END"),
            ("", " + INTERVAL 1 DAY"),
            ("", " + f(1, 2)"),
            ("@v := 1 OR ", ""),
            ("ABS(", ")"),
            ("(1, ", ")"),
            ("CASE WHEN 1 THEN ", " END"),
        ] {
            let text = format!(
                "ALTER TABLE t ADD CHECK ({}id{})",
                before.repeat(LIMIT + 1),
                after.repeat(LIMIT + 1)
            );
            assert!(depth(text.as_bytes()) > LIMIT, "{before} {after}");
        }
    }

    #[test]
    fn what_is_only_long_does_not() {
        for part in [
            "OR id = -1 ",
            "AND id NOT BETWEEN 1 AND 2 ",
            "OR (a = 1 AND day IS NULL) ",
            "WHEN a + 1 THEN -2 ",
            ", a + 1 ",
            "UNION ALL SELECT -1 ",
            "; IF a > 1 THEN SET a = a + 1; END IF ",
            "'+' /* + */ ",
            "OR a > NOW() - INTERVAL 1 DAY ",
            "WHEN 1 THEN CASE WHEN a = 1 THEN 1 ELSE 2 END ",
            "; CASE a WHEN 1 THEN IF b THEN DO 1; END IF; END CASE ",
        ] {
            assert!(depth(format!("SELECT 1 {}", part.repeat(5000)).as_bytes()) < 10, "{part}");
        }
        assert_eq!(depth(format!("{}a{}", "(".repeat(500), " + b)".repeat(500)).as_bytes()), 500);
    }
}
