//! All that one member holds, as plain SQL reads it. Nothing here relies on `synod verify`.

use std::collections::{BTreeMap, BTreeSet};

use synod_cluster::Member;
use synod_cluster::target::Target;

use super::client::PATIENCE;
use super::script::Mark;
use crate::dialect;
use crate::workload::session::{Failure, Session, Value};

/// A member's rows and definitions.
#[derive(Clone, Default)]
pub struct Contents {
    /// Sorted lines of text, under a heading such as `rows of faults.t1`.
    pub parts: BTreeMap<String, Vec<String>>,
    /// The marks that are there, be it as rows or in names.
    pub marks: BTreeSet<Mark>,
    /// The marks that hold each value of the sequence `tickets`.
    pub tickets: BTreeMap<String, Vec<Mark>>,
    /// What `CHECK TABLE` says of each table, as the type and the text of each message.
    pub checks: BTreeMap<String, Vec<[String; 2]>>,
}

impl Contents {
    /// Reads a member, while nobody writes.
    pub fn read(target: &Target, member: Member) -> Result<Contents, Failure> {
        let mut session = Session::open(target, Some(member), PATIENCE)?;
        let dialect = dialect::of(target.engine);
        session.query(dialect.read_latest())?;
        let mut contents = Contents::default();
        for row in rows(&mut session, &format!("SELECT id, ticket FROM {}.marks", target.database))? {
            let mark = row[0].parse().expect("the column holds numbers");
            contents.marks.insert(mark);
            if row[1] != "NULL" {
                contents.tickets.entry(row[1].clone()).or_default().push(mark);
            }
        }
        dialect.read_contents(&mut session, &target.database, &mut contents)?;
        Ok(contents)
    }

    /// Adds a definition, and the marks that are in its names.
    pub fn define(&mut self, heading: String, lines: Vec<String>) {
        for text in lines.iter().chain([&heading]) {
            let numbers = text
                .split("made_")
                .skip(1)
                .filter_map(|rest| rest.split(|c: char| !c.is_ascii_digit()).next());
            self.marks.extend(numbers.filter_map(|number| number.parse::<Mark>().ok()));
        }
        self.parts.insert(heading, lines);
    }
}

/// The rows of a query, as text that loses no byte. An error names the query.
pub fn rows(session: &mut Session, sql: &str) -> Result<Vec<Vec<String>>, Failure> {
    match session.query(sql) {
        Ok(results) => {
            Ok(results.iter().flatten().map(|row| row.iter().map(Value::to_string).collect()).collect())
        }
        Err(Failure::Error(code, message)) => Err(Failure::Error(code, format!("{message}, in {sql}"))),
        Err(lost) => Err(lost),
    }
}

/// One line for each row, sorted.
pub fn lines(rows: Vec<Vec<String>>) -> Vec<String> {
    let mut lines: Vec<String> = rows.iter().map(|row| row.join(" | ")).collect();
    lines.sort();
    lines
}
