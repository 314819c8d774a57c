//! The statements of a payment. They are written once, with gaps for the values, and each style fills the gaps
//! in its own way: with literals, with the parameters of a prepared statement, or with those of a routine.

use std::io::Write;

use synod_mysql_protocol::Value;

use super::{Payment, Tables};
use crate::{Args, PaymentKind, Protocol, Style};

/// One of a payment's values. A number counts the payment's accounts, from the lowest.
#[derive(Clone, Copy, PartialEq)]
enum Field {
    Id,
    Payer,
    Payee,
    Amount,
    Memo,
    Account(usize),
    Change(usize),
    /// The balance that the statement before this one has read.
    BalanceRead,
}

const FIELDS: [(&str, Field); 12] = [
    ("id", Field::Id),
    ("payer", Field::Payer),
    ("payee", Field::Payee),
    ("amount", Field::Amount),
    ("memo", Field::Memo),
    ("account0", Field::Account(0)),
    ("change0", Field::Change(0)),
    ("account1", Field::Account(1)),
    ("change1", Field::Change(1)),
    ("account2", Field::Account(2)),
    ("change2", Field::Change(2)),
    ("read", Field::BalanceRead),
];

impl Field {
    fn value(self, payment: &Payment, balance_read: i64) -> Value {
        let line = |line| payment.changes().nth(line).expect("the statements fit the kind of payment");
        match self {
            Self::Id => Value::Int(payment.id as i64),
            Self::Payer => Value::Int(payment.payer as i64),
            Self::Payee => Value::Int(payment.payee as i64),
            Self::Amount => Value::Int(payment.amount),
            Self::Memo => Value::Bytes(payment.memo()),
            Self::Account(number) => Value::Int(line(number).0 as i64),
            Self::Change(number) => Value::Int(line(number).1),
            Self::BalanceRead => Value::Int(balance_read),
        }
    }

    fn name(self) -> &'static str {
        FIELDS.iter().find(|(_, field)| *field == self).expect("every field has a name").0
    }
}

/// A statement with gaps.
pub struct Statement {
    /// Each gap, with the text before it.
    gaps: Vec<(String, Field)>,
    rest: String,
}

impl Statement {
    /// In `text`, a gap is the name of a field in angle brackets.
    fn new(mut text: &str) -> Self {
        let mut gaps = Vec::new();
        while let Some((before, after)) = text.split_once('<')
            && let Some((name, after)) = after.split_once('>')
            && let Some(&(_, field)) = FIELDS.iter().find(|(known, _)| *known == name)
        {
            gaps.push((before.into(), field));
            text = after;
        }
        Self { gaps, rest: text.into() }
    }

    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// What goes into the gaps.
    pub fn values(&self, payment: &Payment, balance_read: i64) -> Vec<Value> {
        self.gaps.iter().map(|(_, field)| field.value(payment, balance_read)).collect()
    }

    /// Replaces `sql` with the statement, with literals in the gaps.
    pub fn write(&self, payment: &Payment, balance_read: i64, sql: &mut Vec<u8>) {
        sql.clear();
        for (before, field) in &self.gaps {
            let written = match (field.value(payment, balance_read), before.strip_suffix("+ ")) {
                (Value::Int(number @ ..0), Some(before)) => write!(sql, "{before}- {}", -number),
                (letters @ Value::Bytes(_), _) => write!(sql, "{before}'{letters}'"),
                (number, _) => write!(sql, "{before}{number}"),
            };
            written.expect("writing to a vector cannot fail");
        }
        sql.extend(self.rest.as_bytes());
    }

    /// The statement as it is prepared.
    pub fn with_parameters(&self, protocol: Protocol) -> String {
        self.filled(|index, _| match protocol {
            Protocol::Mysql => "?".into(),
            Protocol::Postgres => format!("${}", index + 1),
        })
    }

    fn filled(&self, fill: impl Fn(usize, Field) -> String) -> String {
        let gaps = self.gaps.iter().enumerate();
        gaps.map(|(index, (before, field))| before.clone() + &fill(index, *field)).collect::<String>()
            + &self.rest
    }
}

/// All the SQL that a run sends while it is measured.
pub struct Script {
    /// The round trips of a payment.
    pub payment: Vec<Statement>,
    /// The one round trip of a read.
    pub read: Statement,
    /// The statements that make and drop the routine, if a payment calls one.
    pub routine: Option<(String, String)>,
}

impl Script {
    pub fn new(args: &Args, tables: &Tables) -> Self {
        let body = body(args, tables);
        let transaction = [&["BEGIN".into()], &body[..], &["COMMIT".into()]].concat();
        let (round_trips, routine) = match args.style {
            Style::Oneshot => (vec![transaction.join("; ")], None),
            Style::Interactive | Style::Prepared => (transaction, None),
            Style::Call => {
                let [call, create, drop] = routine(args, &format!("{}_pay", tables.prefix), &body.join("; "));
                (vec![call], Some((create, drop)))
            }
        };
        let read = Statement::new(&format!("SELECT balance, id FROM {} WHERE id = <payee>", tables.accounts));
        Self { payment: round_trips.iter().map(|text| Statement::new(text)).collect(), read, routine }
    }
}

/// The statements between a payment's `BEGIN` and its `COMMIT`.
fn body(args: &Args, Tables { accounts, payments, entries, .. }: &Tables) -> Vec<String> {
    let lines = 0..if args.payment == PaymentKind::DoubleEntry { 3 } else { 2 };
    // A payment that is sent in one piece cannot wait to hear what it has read.
    let old = if args.for_update && args.style.has_round_trips() { "<read>" } else { "balance" };
    let mut updates = Vec::new();
    for line in lines.clone() {
        let row = format!("WHERE id = <account{line}>");
        if args.for_update {
            updates.push(format!("SELECT balance FROM {accounts} {row} FOR UPDATE"));
        }
        updates.push(format!("UPDATE {accounts} SET balance = {old} + <change{line}> {row}"));
    }
    let mut inserts = vec![format!(
        "INSERT INTO {payments} (id, payer, payee, amount, memo) VALUES (<id>, <payer>, <payee>, <amount>, <memo>)"
    )];
    if args.payment == PaymentKind::DoubleEntry {
        let rows =
            Vec::from_iter(lines.map(|line| format!("(<id>, {line}, <account{line}>, <change{line}>)")));
        inserts.push(format!(
            "INSERT INTO {entries} (payment, line, account, amount) VALUES {}",
            rows.join(", ")
        ));
    }
    if args.inserts_first { [inserts, updates].concat() } else { [updates, inserts].concat() }
}

/// The statements that call, make and drop a routine that runs `body` as one transaction.
fn routine(args: &Args, name: &str, body: &str) -> [String; 3] {
    let body = Statement::new(body);
    let used = || FIELDS.iter().filter(|(_, field)| body.gaps.iter().any(|(_, gap)| gap == field));
    let arguments = Vec::from_iter(used().map(|(name, _)| format!("<{name}>"))).join(", ");
    let memo = super::tables::text_type(args.protocol(), args.memo_bytes as usize);
    let declare =
        |&(name, field)| format!("new_{name} {}", if field == Field::Memo { &memo } else { "BIGINT" });
    let parameters = Vec::from_iter(used().map(declare)).join(", ");
    let body = body.filled(|_, field| format!("new_{}", field.name()));
    match args.protocol() {
        Protocol::Mysql => [
            format!("CALL {name}({arguments})"),
            format!(
                "CREATE PROCEDURE IF NOT EXISTS {name}({parameters}) BEGIN START TRANSACTION; {body}; COMMIT; END"
            ),
            format!("DROP PROCEDURE IF EXISTS {name}"),
        ],
        Protocol::Postgres => [
            format!("SELECT {name}({arguments})"),
            format!(
                "CREATE OR REPLACE FUNCTION {name}({parameters}) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {}; END $$",
                body.replace("SELECT ", "PERFORM ")
            ),
            format!("DROP FUNCTION IF EXISTS {name}"),
        ],
    }
}

#[cfg(test)]
mod tests {
    use crate::workload::tests::workload;

    fn sent(options: &str) -> Vec<String> {
        let workload = workload(&format!("--seed 1 --accounts 9 --memo-bytes 2 {options}"));
        let text = |statement: &super::Statement| {
            let mut sql = Vec::new();
            statement.write(&workload.payment(7), 500, &mut sql);
            String::from_utf8(sql).unwrap().replace(&format!("{}_", workload.tables.prefix), "")
        };
        workload.script.payment.iter().map(text).collect()
    }

    /// Figures of different releases can be compared only while this stays as it is.
    #[test]
    fn the_benchmarks_payment_is_this_request() {
        let request = "BEGIN; UPDATE accounts SET balance = balance + 24 WHERE id = 2; \
            UPDATE accounts SET balance = balance + 3 WHERE id = 5; \
            UPDATE accounts SET balance = balance - 27 WHERE id = 8; \
            INSERT INTO payments (id, payer, payee, amount, memo) VALUES (7, 8, 2, 24, 'pn'); \
            INSERT INTO entries (payment, line, account, amount) VALUES (7, 0, 2, 24), (7, 1, 5, 3), (7, 2, 8, -27); \
            COMMIT";
        assert_eq!(sent("--payment double-entry"), [request]);
    }

    #[test]
    fn inserts_first_sends_the_same_statements_in_another_order() {
        let mut usual = sent("--payment double-entry --style interactive");
        usual[1..6].rotate_left(3);
        assert_eq!(sent("--payment double-entry --style interactive --inserts-first"), usual);
        assert!(usual[1].starts_with("INSERT") && usual[5].starts_with("UPDATE"));
    }
}
