//! `SHOW` and `DESCRIBE`.

use std::borrow::Cow;

use synod_config::Access;
use synod_transactions::{Catalog, ColumnType as Stored, Table};

use super::{Session, StatementCall};
use crate::error::{Error, Result};
use crate::limits::{ProcessListRow, work};
use crate::plan::Binding;
use crate::syntax::ast::Show;
use crate::{Column, ColumnType, Done, Sink, Value};

type Row = Vec<Value<'static>>;

impl Session {
    pub(super) async fn show(&mut self, show: &Show<'_>, call: StatementCall<'_, impl Sink>) -> Result<()> {
        let mut position = None;
        if matches!(show, Show::Databases { .. } | Show::Tables { .. } | Show::Columns(_)) {
            self.catch_up().await?;
            position = Some(self.admission.engine().position());
        }
        let catalog = self.admission.engine().catalog();
        let processes = match show {
            Show::Processlist => self.registration.sessions.list(self.login()),
            _ => Vec::new(),
        };
        let (rows, _charge) = work::build(|| self.shown_rows(show, &catalog, &processes)).await?;
        let status = self.status_in(&call);
        call.sink.columns(&self.shown_columns(show), status);
        let is_limited = !matches!(show, Show::Warnings | Show::Processlist);
        let limit = if is_limited { self.variables.select_limit } else { u64::MAX };
        rows.iter().take(limit as usize).for_each(|row| call.sink.row(row));
        call.sink.end(&Done { status, position, ..Done::default() });
        Ok(())
    }

    pub(super) fn shown_columns(&self, show: &Show<'_>) -> Vec<Column> {
        let column = |name: &str| {
            let kind = match name {
                "Code" => ColumnType::Int,
                "Id" | "Time" | "Memory_used" => ColumnType::BigInt,
                _ => ColumnType::VarChar(1024),
            };
            Column {
                name: name.to_owned(),
                origin: None,
                kind,
                nullable: matches!(name, "Default" | "db" | "Info"),
            }
        };
        let names: &[&str] = match show {
            Show::Databases { .. } => &["Database"],
            Show::Tables { database, full, .. } => {
                let database = database.as_deref().or(self.database.as_deref()).unwrap_or_default();
                let name = column(&format!("Tables_in_{database}"));
                return [name].into_iter().chain(full.then(|| column("Table_type"))).collect();
            }
            Show::Columns(_) => &["Field", "Type", "Null", "Key", "Default", "Extra"],
            Show::Variables { .. } => &["Variable_name", "Value"],
            Show::Warnings => &["Level", "Code", "Message"],
            Show::Processlist => {
                &["Id", "User", "Host", "db", "Command", "Time", "State", "Info", "Memory_used"]
            }
        };
        names.iter().copied().map(column).collect()
    }

    fn shown_rows(
        &self,
        show: &Show<'_>,
        catalog: &Catalog,
        processes: &[ProcessListRow],
    ) -> Result<Vec<Row>> {
        let rows: Vec<Row> = match show {
            Show::Processlist => processes.iter().map(process_row).collect(),
            Show::Databases { like } => {
                let names = catalog.databases().filter(|name| fits(like, name));
                names.map(|name| vec![name.to_owned().into()]).collect()
            }
            Show::Tables { database, full, like } => {
                let database =
                    database.as_deref().or(self.database.as_deref()).ok_or_else(Error::no_database)?;
                if !catalog.has_database(database) {
                    return Err(Error::unknown_database(database));
                }
                let tables = catalog.tables(database).filter(|table| fits(like, &table.name));
                let kind = full.then_some(Value::from("BASE TABLE"));
                tables
                    .map(|table| [table.name.clone().into()].into_iter().chain(kind.clone()).collect())
                    .collect()
            }
            Show::Columns(name) => {
                let table = self.context(catalog, Binding::Unknown).table(name)?;
                (0..table.columns.len()).map(|index| describe(table, index)).collect()
            }
            Show::Variables { global, like, names } => {
                let like = like.as_ref().map(|pattern| pattern.to_ascii_lowercase().into());
                work::spend(names.as_ref().map_or(0, Vec::len) * work::NODE * work::NODE)?;
                let named = |name: &str| {
                    names.iter().all(|it| it.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes())))
                };
                let variables =
                    self.variables.list(*global).filter(|(name, _)| fits(&like, name) && named(name));
                variables.map(|(name, value)| vec![name.into(), value]).collect()
            }
            Show::Warnings => {
                let row = |error: &Error| {
                    vec!["Error".into(), Value::Int(error.code.into()), error.message.clone().into()]
                };
                self.last_error.iter().map(row).collect()
            }
        };
        // An administrator needs this list most when somebody has used the budget up.
        if !(matches!(show, Show::Processlist) && self.access() == Access::Admin) {
            work::allocate(
                rows.iter().flatten().map(|value| size_of_val(value) + 2 * value.string_bytes()).sum(),
            )?;
        }
        Ok(rows)
    }
}

fn process_row(process: &ProcessListRow) -> Row {
    let ProcessListRow { login, database, state, time, request, memory_bytes } = process;
    let text = |text: &Option<String>| text.clone().map_or(Value::Null, Value::from);
    vec![
        u64::from(login.connection_id).into(),
        login.user.to_string().into(),
        login.host.clone().into(),
        text(database),
        if request.is_some() { "Query" } else { "Sleep" }.into(),
        time.as_secs().into(),
        (*state).into(),
        text(request),
        (*memory_bytes as u64).into(),
    ]
}

fn describe(table: &Table, index: usize) -> Row {
    let column = &table.columns[index];
    let default = column.default.as_ref().map(Value::from).filter(|default| !default.is_null());
    vec![
        column.name.clone().into(),
        type_name(column.kind).into(),
        if column.nullable { "YES" } else { "NO" }.into(),
        if table.key.contains(&index) { "PRI" } else { "" }.into(),
        default.map_or(Value::Null, |default| Value::Bytes(default.text().into_owned().into())),
        "".into(),
    ]
}

fn type_name(kind: Stored) -> String {
    let family = |bytes| match bytes {
        0..=0xff => "tiny",
        0x100..=0xffff => "",
        0x1_0000..=0xff_ffff => "medium",
        _ => "long",
    };
    match kind {
        Stored::Int => "int(11)".into(),
        Stored::BigInt => "bigint(20)".into(),
        Stored::Decimal { precision, scale } => format!("decimal({precision},{scale})"),
        Stored::Char(length) => format!("char({length})"),
        Stored::VarChar(length) => format!("varchar({length})"),
        Stored::VarBinary(length) => format!("varbinary({length})"),
        Stored::Text(bytes) => format!("{}text", family(bytes)),
        Stored::Blob(bytes) => format!("{}blob", family(bytes)),
    }
}

/// Whether `name` matches the `LIKE` pattern, if there is one.
fn fits(like: &Option<Cow<'_, [u8]>>, name: &str) -> bool {
    let Some(pattern) = like else { return true };
    // If the step is told to stop, its result is not used.
    if work::spend(pattern.len()).is_err() {
        return false;
    }
    let name: Vec<char> = name.chars().collect();
    // `ends[n]`: the pattern so far can match the name's first n characters.
    let mut ends: Vec<bool> = (0..=name.len()).map(|length| length == 0).collect();
    let pattern = String::from_utf8_lossy(pattern);
    let mut pattern = pattern.chars();
    while let Some(next) = pattern.next() {
        if work::spend(ends.len()).is_err() {
            return false;
        }
        if next == '%' {
            (1..ends.len()).for_each(|end| ends[end] |= ends[end - 1]);
            continue;
        }
        let wanted = (next != '_').then(|| if next == '\\' { pattern.next().unwrap_or(next) } else { next });
        (1..ends.len())
            .rev()
            .for_each(|end| ends[end] = ends[end - 1] && wanted.is_none_or(|it| it == name[end - 1]));
        ends[0] = false;
    }
    ends[name.len()]
}
