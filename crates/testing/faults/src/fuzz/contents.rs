//! All that one member holds, as plain SQL reads it. Nothing here relies on `synod verify`.

use std::collections::{BTreeMap, BTreeSet};

use mysql::Value;
use synod_cluster::target::Target;
use synod_cluster::{Engine, Member};

use super::client::PATIENCE;
use super::script::Mark;
use crate::workload::dialect::Dialect;
use crate::workload::session::{Failure, Session};

/// Each catalog, with its columns that every member must agree on. The first names the database.
const CATALOGS: [(&str, &str); 4] = [
    ("schemata", "schema_name, default_collation_name, schema_comment"),
    ("views", "table_schema, table_name, view_definition, check_option, security_type, definer, algorithm"),
    (
        "triggers",
        "trigger_schema, trigger_name, event_object_table, event_manipulation, action_timing, action_order, \
         action_statement, sql_mode, definer, collation_connection",
    ),
    ("routines", "routine_schema, routine_name, routine_definition, sql_mode, definer, collation_connection"),
];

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
        session.query(target.engine.read_latest())?;
        let mut contents = Contents::default();
        for row in rows(&mut session, &format!("SELECT id, ticket FROM {}.marks", target.database))? {
            let mark = row[0].parse().expect("the column holds numbers");
            contents.marks.insert(mark);
            if row[1] != "NULL" {
                contents.tickets.entry(row[1].clone()).or_default().push(mark);
            }
        }
        match target.engine {
            Engine::Rowstore => contents.read_rowstore(&mut session, &target.database)?,
            Engine::MariaDb => contents.read_mariadb(&mut session, &target.database)?,
        }
        Ok(contents)
    }

    fn read_rowstore(&mut self, session: &mut Session, database: &str) -> Result<(), Failure> {
        session.query(&format!("USE {database}"))?;
        for table in rows(session, "SHOW TABLES")?.concat() {
            let columns = lines(rows(session, &format!("DESCRIBE {table}"))?);
            self.define(format!("definition of {database}.{table}"), columns);
            let rows = lines(rows(session, &format!("SELECT * FROM {table}"))?);
            self.parts.insert(format!("rows of {database}.{table}"), rows);
        }
        Ok(())
    }

    /// Reads every database whose name starts with `prefix`.
    fn read_mariadb(&mut self, session: &mut Session, prefix: &str) -> Result<(), Failure> {
        let catalog = |name: &str, columns: &str| {
            let database = columns.split(',').next().unwrap_or_default();
            format!("SELECT {columns} FROM information_schema.{name} WHERE {database} LIKE '{prefix}%'")
        };
        for (name, columns) in CATALOGS {
            self.define(name.into(), lines(rows(session, &catalog(name, columns))?));
        }
        let tables = catalog("tables", "table_schema, table_name, table_type") + " AND table_type <> 'VIEW'";
        for row in rows(session, &tables)? {
            let table = format!("{}.{}", row[0], row[1]);
            let definition = rows(session, &format!("SHOW CREATE TABLE {table}"))?.concat().concat();
            // Counters rightly differ, since an insert that is rolled back moves only the primary's.
            let words = definition.split(' ').filter(|word| !word.starts_with("AUTO_INCREMENT="));
            let definition = words.collect::<Vec<_>>().join(" ");
            self.define(format!("definition of {table}"), definition.split("\\n").map(Into::into).collect());

            // `*` would leave invisible columns out.
            let columns = rows(session, &format!("SHOW COLUMNS FROM {table}"))?;
            let columns = columns.iter().map(|column| column[0].as_str()).collect::<Vec<_>>().join(", ");
            let select = match row[2].as_str() {
                "SEQUENCE" => continue,
                "SYSTEM VERSIONED" => {
                    format!("SELECT {columns}, row_start, row_end FROM {table} FOR SYSTEM_TIME ALL")
                }
                _ => format!("SELECT {columns} FROM {table}"),
            };
            self.parts.insert(format!("rows of {table}"), lines(rows(session, &select)?));

            // Without `EXTENDED`, InnoDB only counts the entries of each index.
            let messages = rows(session, &format!("CHECK TABLE {table} EXTENDED"))?;
            self.checks.insert(table, messages.iter().map(|row| [row[2].clone(), row[3].clone()]).collect());
        }
        Ok(())
    }

    fn define(&mut self, heading: String, lines: Vec<String>) {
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
    let text = |value: &Value| match value {
        Value::Bytes(bytes) => bytes.escape_ascii().to_string(),
        other => other.as_sql(false),
    };
    match session.query(sql) {
        Ok(results) => Ok(results.iter().flatten().map(|row| row.iter().map(text).collect()).collect()),
        Err(Failure::Error(code, message)) => Err(Failure::Error(code, format!("{message}, in {sql}"))),
        Err(lost) => Err(lost),
    }
}

fn lines(rows: Vec<Vec<String>>) -> Vec<String> {
    let mut lines: Vec<String> = rows.iter().map(|row| row.join(" | ")).collect();
    lines.sort();
    lines
}
