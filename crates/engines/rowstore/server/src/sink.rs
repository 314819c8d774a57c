//! Turns what a session says into packets.

use synod_mysql_protocol::{
    self as wire, BINARY, Mark, Prepared, PutField, RowFormat, UTF8MB4, capability, column_flag, column_type,
    status,
};
use synod_sql::{Column, ColumnType, Disconnected, Done, Error, Sink, Status, Value};

use crate::errors;
use crate::link::{End, Link};

/// A result is sent in pieces of about this size: large enough to make the write's cost vanish,
/// and all the memory that a slow reader ties up.
const FLUSH_BYTES: usize = 64 << 10;

/// MySQL's way of saying that the number of decimals is not fixed.
const FLOATING_DECIMALS: u8 = 31;

/// The answer to one request.
pub struct AnswerWriter<'a> {
    link: &'a mut Link,
    capabilities: u32,
    format: RowFormat,
    /// The type of each column of the current result.
    kinds: Vec<u8>,
    /// Where numbers are written out.
    digits: Vec<u8>,
    /// Where the answers that may be retracted begin.
    mark: Option<Mark>,
    broken: bool,
}

impl<'a> AnswerWriter<'a> {
    pub fn new(link: &'a mut Link, capabilities: u32, format: RowFormat) -> Self {
        Self { link, capabilities, format, kinds: Vec::new(), digits: Vec::new(), mark: None, broken: false }
    }

    /// Fails if the client went away meanwhile.
    pub fn finish(self) -> Result<(), End> {
        if self.broken { Err(End::Gone) } else { Ok(()) }
    }

    pub fn acknowledge(&mut self, status: Status) {
        self.ok(&Done { status, ..Done::default() });
    }

    pub fn acknowledge_database(&mut self, status: Status, name: &[u8]) {
        self.ok(&Done { status, database: str::from_utf8(name).ok(), ..Done::default() });
    }

    pub fn end_list(&mut self, status: Status) {
        self.end(&Done { status, ..Done::default() });
    }

    pub fn field_list(&mut self, columns: &[Column], status: Status) {
        for column in columns {
            self.link.outbox.packet(|out| {
                describe(column).encode(out);
                out.put_counted(b""); // Its default value, which no client reads.
            });
        }
        self.end_list(status);
    }

    pub fn prepared(&mut self, prepared: Prepared, columns: &[Column], status: Status) {
        let (kind, collation) = (column_type::VAR_STRING, BINARY);
        let parameter = wire::Column { name: "?", kind, collation, ..wire::Column::default() };
        self.link.outbox.packet(|out| prepared.encode(out));
        self.descriptions(std::iter::repeat_n(parameter, prepared.parameters.into()), status);
        self.descriptions(columns.iter().map(describe), status);
    }

    fn descriptions<'c>(
        &mut self,
        columns: impl ExactSizeIterator<Item = wire::Column<&'c str>>,
        status: Status,
    ) {
        let needs_end = columns.len() > 0 && self.capabilities & capability::DEPRECATE_EOF == 0;
        columns.for_each(|column| self.link.outbox.packet(|out| column.encode(out)));
        if needs_end {
            self.end_list(status);
        }
    }

    fn translate<'d>(&self, done: &Done<'d>) -> wire::Done<'d> {
        let found_rows = self.capabilities & capability::FOUND_ROWS != 0;
        wire::Done {
            affected_rows: if found_rows { done.matched } else { done.affected },
            status: flags(done.status),
            info: done.info.as_bytes(),
            position: done.position.map(|position| position.0),
            database: done.database.map(str::as_bytes),
        }
    }
}

impl Sink for AnswerWriter<'_> {
    fn ok(&mut self, done: &Done<'_>) {
        let done = self.translate(done);
        self.link.outbox.packet(|out| done.encode(self.capabilities, out));
    }

    fn columns(&mut self, columns: &[Column], status: Status) {
        self.kinds.clear();
        self.kinds.extend(columns.iter().map(|column| describe(column).kind));
        self.link.outbox.packet(|out| out.put_varint(columns.len() as u64));
        self.descriptions(columns.iter().map(describe), status);
    }

    fn row(&mut self, values: &[Value<'_>]) {
        let Self { link, format, kinds, digits, .. } = self;
        link.outbox.packet(|out| {
            let row = format.begin_row(values.len(), out);
            for (index, (value, &kind)) in values.iter().zip(kinds.iter()).enumerate() {
                let value = match value {
                    Value::Null => wire::Value::Null,
                    Value::Int(number) => wire::Value::Int(*number),
                    Value::Bytes(bytes) => wire::Value::Bytes(&**bytes),
                    Value::Double(number) if *format == RowFormat::Binary => wire::Value::Double(*number),
                    Value::Double(_) | Value::Decimal(_) => {
                        digits.clear();
                        value.write_text(digits);
                        wire::Value::Decimal(&**digits)
                    }
                };
                format.put_value(row, index, kind, value, out);
            }
        });
    }

    fn end(&mut self, done: &Done<'_>) {
        let done = self.translate(done);
        self.link.outbox.packet(|out| done.encode_end(self.capabilities, out));
    }

    fn error(&mut self, error: &Error) {
        self.link.error(&errors::from_sql(error));
    }

    fn mark(&mut self) {
        self.mark = Some(self.link.outbox.mark());
    }

    fn retract(&mut self) {
        self.link.outbox.retract(self.mark.take().expect("nothing is flushed between a mark and its use"));
    }

    fn is_full(&self) -> bool {
        self.link.outbox.bytes().len() >= FLUSH_BYTES
    }

    async fn flush(&mut self) -> Result<(), Disconnected> {
        self.mark = None;
        self.broken = self.broken || self.link.flush().await.is_err();
        if self.broken { Err(Disconnected) } else { Ok(()) }
    }
}

fn flags(state: Status) -> u16 {
    let flag = |set, flag| if set { flag } else { 0 };
    flag(state.autocommit, status::AUTOCOMMIT)
        // Drivers skip a `ROLLBACK` without this flag, and a pool's next user would then get the same ID.
        | flag(state.in_transaction || (state.holds_id && !state.autocommit), status::IN_TRANS)
        | flag(state.read_only_transaction, status::IN_TRANS_READ_ONLY)
        | flag(state.more_results, status::MORE_RESULTS)
}

fn describe(column: &Column) -> wire::Column<&str> {
    // Lengths are in bytes, and a character may take four.
    let (kind, collation, length, decimals) = match column.kind {
        ColumnType::Null => (column_type::NULL, BINARY, 0, 0),
        ColumnType::Int => (column_type::LONG, BINARY, 11, 0),
        ColumnType::BigInt => (column_type::LONGLONG, BINARY, 20, 0),
        ColumnType::Decimal { precision, scale } => {
            (column_type::NEWDECIMAL, BINARY, u32::from(precision) + 1 + u32::from(scale > 0), scale)
        }
        ColumnType::Double => (column_type::DOUBLE, BINARY, 23, FLOATING_DECIMALS),
        ColumnType::Char(characters) => (column_type::STRING, UTF8MB4, characters.saturating_mul(4), 0),
        ColumnType::VarChar(characters) => {
            (column_type::VAR_STRING, UTF8MB4, characters.saturating_mul(4), 0)
        }
        ColumnType::VarBinary(bytes) => (column_type::VAR_STRING, BINARY, bytes, 0),
        ColumnType::Text(bytes) => (column_type::BLOB, UTF8MB4, bytes.saturating_mul(4), 0),
        ColumnType::Blob(bytes) => (column_type::BLOB, BINARY, bytes, 0),
    };
    let origin = column.origin.as_ref();
    let flag = |set, flag| if set { flag } else { 0 };
    wire::Column {
        database: origin.map_or("", |origin| &origin.database),
        table: origin.map_or("", |origin| &origin.table),
        name: &column.name,
        stored_name: origin.map_or("", |origin| &origin.column),
        collation,
        length,
        kind,
        flags: flag(!column.nullable, column_flag::NOT_NULL)
            | flag(origin.is_some_and(|origin| origin.primary_key), column_flag::PRIMARY_KEY)
            | flag(kind == column_type::BLOB, column_flag::BLOB)
            | flag(collation == BINARY, column_flag::BINARY),
        decimals,
    }
}
