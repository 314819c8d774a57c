//! SQL on a real cluster: what it returns, what it isolates, and what it refuses.

mod hermitage;
mod isolation;
mod lost_answers;
mod oracle;
mod refusals;
mod story;

use synod_mysql_protocol::client::Connection;

/// The last statement's rows, as `1 10, 2 20`, or its count as `changed 1`; or else `error 1062`.
pub async fn ask(session: &mut Connection, sql: &str) -> String {
    match session.query(sql).await {
        Ok(reply) if reply.columns.is_empty() => format!("changed {}", reply.affected_rows),
        Ok(reply) => reply.text().iter().map(|row| row.join(" ")).collect::<Vec<_>>().join(", "),
        Err(error) => format!("error {}", error.code().unwrap_or_else(|| panic!("{sql}: {error}"))),
    }
}
