//! The one thing that this crate needs of a server, and help with writing statements.

use std::any::Any;
use std::io;

/// A condition on a database's name that leaves out those which come with the server.
pub(crate) const NOT_THE_SERVERS: &str =
    "NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema')";

/// How the names of the tables begin on which a primary tries out a `CREATE TABLE`.
pub const REHEARSAL: &str = "synod_rehearsal_";

/// A condition on `information_schema.referential_constraints`: InnoDB itself changes the rows of the key's table.
pub(crate) const CASCADES: &str =
    "(update_rule IN ('CASCADE', 'SET NULL') OR delete_rule IN ('CASCADE', 'SET NULL'))";

/// The values of one row, as the text protocol gives them. `None` is NULL.
pub type Row = Vec<Option<Vec<u8>>>;

/// A statement failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct QueryError {
    /// The server's number for the error, or 0 if the server did not answer.
    pub code: u32,
    /// What went wrong.
    pub message: String,
}

impl From<QueryError> for io::Error {
    fn from(error: QueryError) -> Self {
        Self::other(error)
    }
}

/// A session with a server.
pub trait Session {
    /// Runs one statement, and returns its rows. Blocks.
    fn query(&mut self, statement: &str) -> Result<Vec<Row>, QueryError>;

    /// Has the server open each table anew until the result is dropped. Only a session inside the server can.
    fn bypass_caches(&mut self) -> Box<dyn Any> {
        Box::new(())
    }
}

/// Runs a statement that gives `N` columns, and returns them as text. NULL is empty.
pub fn texts<const N: usize>(sql: &mut dyn Session, statement: &str) -> io::Result<Vec<[String; N]>> {
    let as_texts = |row: Row| std::array::from_fn(|index| text(row.get(index).and_then(Option::as_deref)));
    Ok(sql.query(statement)?.into_iter().map(as_texts).collect())
}

/// The same for a statement that gives one row.
pub fn one_row<const N: usize>(sql: &mut dyn Session, statement: &str) -> io::Result<[String; N]> {
    texts(sql, statement)?.pop().ok_or_else(|| io::Error::other(format!("`{statement}` gives no row")))
}

pub(crate) fn text(value: Option<&[u8]>) -> String {
    String::from_utf8_lossy(value.unwrap_or_default()).into()
}

/// Quotes an identifier.
pub fn quote(name: &str) -> String {
    format!("`{}`", name.replace('`', "``"))
}

/// A string literal that needs no escaping, whatever its bytes.
pub fn literal(character_set: &str, bytes: &[u8]) -> String {
    format!("_{character_set} X'{}'", bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>())
}

/// A condition that picks one table from a view in `information_schema`, without opening any other.
pub fn is_table(database: &str, table: &str) -> String {
    let [database, table] = [database, table].map(|name| literal("utf8mb3", name.as_bytes()));
    format!("table_schema = {database} AND table_name = {table}")
}

/// A condition that picks the users' tables, and no view. `information_schema.columns` opens each view that a condition on
/// names does not rule out, and so runs its functions with this session's privileges.
pub(crate) fn is_users_table(sql: &mut dyn Session) -> io::Result<String> {
    let name = "CONCAT(HEX(table_schema), '.', HEX(table_name))";
    let theirs = format!("table_schema {NOT_THE_SERVERS}");
    let views =
        format!("SELECT {name} FROM information_schema.tables WHERE {theirs} AND table_type = 'VIEW'");
    let views: String = texts(sql, &views)?.iter().map(|[view]| format!(", '{view}'")).collect();
    Ok(format!("{theirs} AND {name} NOT IN (''{views})"))
}
