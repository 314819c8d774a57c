//! A connection's prepared statements, and the values sent ahead for them.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use synod_mysql_protocol::{
    self as wire, Execute, MAX_PACKET_BYTES, ParameterType, Reader, ServerError, ValueRef,
};
use synod_sql::{Charge, Prepared, Session, Value};

use crate::errors;
use crate::sink::AnswerWriter;

/// The most prepared statements on one connection. It is well above any driver's cache, so a client that
/// reaches it is leaking statements, and is told so.
const MAX_STATEMENTS: usize = 4096;

/// The most bytes that a connection may have sent ahead, in all its statements together. It is the size of
/// the largest request.
const MAX_LONG_DATA_BYTES: usize = MAX_PACKET_BYTES;

/// What a piece may cost beyond its bytes: even an empty one can add an entry to a map.
const PIECE_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct Statements {
    by_id: HashMap<u32, Statement>,
    last_id: u32,
    long_data_bytes: usize,
}

struct Statement {
    prepared: Prepared,
    types: Vec<ParameterType>,
    long_data: LongData,
}

/// Values sent ahead in pieces. They serve one execution.
#[derive(Default)]
struct LongData {
    by_parameter: BTreeMap<usize, Vec<u8>>,
    /// The protocol has no answer to a piece, so an error in one is kept here and reported by the
    /// execution.
    fault: Option<ServerError>,
    /// A lack of memory is kept in the same way. It also ends the transaction, so it is reported through
    /// the session.
    refusal: Option<synod_sql::Error>,
    charge: Option<Charge>,
}

impl LongData {
    /// Takes the values out, and subtracts their size from `total`.
    fn take(&mut self, total: &mut usize) -> Self {
        *total -= self.by_parameter.values().map(Vec::len).sum::<usize>();
        std::mem::take(self)
    }
}

impl Statements {
    pub async fn prepare(
        &mut self,
        sql: &[u8],
        session: &mut Session,
        answer: &mut AnswerWriter<'_>,
    ) -> Result<(), ServerError> {
        if self.by_id.len() >= MAX_STATEMENTS {
            return Err(errors::too_many_statements(MAX_STATEMENTS));
        }
        let prepared = session.prepare(sql).await.map_err(|error| errors::from_sql(&error))?;
        let count = |count| u16::try_from(count).map_err(|_| errors::too_many_placeholders());
        let (parameters, columns) = (count(prepared.parameters())?, count(prepared.columns().len())?);
        let id = self.unused_id();
        answer.prepared(wire::Prepared { id, columns, parameters }, prepared.columns(), session.status());
        self.by_id.insert(id, Statement { prepared, types: Vec::new(), long_data: LongData::default() });
        Ok(())
    }

    fn unused_id(&mut self) -> u32 {
        loop {
            self.last_id = self.last_id % i32::MAX as u32 + 1;
            if !self.by_id.contains_key(&self.last_id) {
                return self.last_id;
            }
        }
    }

    /// Fails if the statement could not be started. What it says once started goes to `answer`.
    pub async fn execute(
        &mut self,
        body: &[u8],
        session: &mut Session,
        answer: &mut AnswerWriter<'_>,
    ) -> Result<(), ServerError> {
        let request = Execute::decode(body).map_err(errors::malformed)?;
        let statement = self
            .by_id
            .get_mut(&request.statement)
            .ok_or_else(|| errors::unknown_statement(request.statement))?;
        let long_data = statement.long_data.take(&mut self.long_data_bytes);
        let count = statement.prepared.parameters();
        let sent_ahead = |index| long_data.by_parameter.get(&index).map(Vec::as_slice);
        let mut values = Vec::with_capacity(count);
        // This comes first, since the client may not send its parameters' types a second time.
        let decoded =
            request.values(count, &mut statement.types, sent_ahead, |value| values.extend(translate(value)));
        if let Some(refusal) = long_data.refusal {
            session.refuse(&statement.prepared, refusal, answer);
            return Ok(());
        }
        let fault = long_data.fault.or_else(|| match decoded {
            Err(why) if why.0 == wire::UNSIGNED_TOO_LARGE => Some(errors::unsupported(why.0)),
            Err(why) => Some(errors::bad_arguments(why.0)),
            Ok(_) => {
                (values.len() < count).then(|| errors::bad_arguments("a number is malformed or out of range"))
            }
        });
        if let Some(fault) = fault {
            session.note_unrun(&statement.prepared);
            return Err(fault);
        }
        let is_unsigned =
            |&index: &usize| statement.types[index].unsigned && matches!(values[index], Value::Int(_));
        let unsigned = Vec::from_iter((0..count).filter(is_unsigned));
        session.execute_with_unsigned(&statement.prepared, &values, &unsigned, answer).await;
        Ok(())
    }

    pub fn add_long_data(&mut self, body: &[u8], session: &Session) {
        let mut reader = Reader(body);
        let Some(statement) = reader.u32().ok().and_then(|id| self.by_id.get_mut(&id)) else { return };
        let parameter =
            reader.u16().ok().map(usize::from).filter(|&index| index < statement.prepared.parameters());
        match parameter {
            None => statement.long_data.fault = Some(errors::bad_arguments("long data names no parameter")),
            Some(_) if self.long_data_bytes + reader.0.len() > MAX_LONG_DATA_BYTES => {
                statement.long_data.fault = Some(errors::bad_arguments("long data exceeds 64 MiB"));
            }
            Some(index) => {
                let charge = statement.long_data.charge.get_or_insert_with(|| session.charge());
                if let Err(error) = charge.grow(PIECE_OVERHEAD_BYTES + reader.0.len()) {
                    statement.long_data.refusal = Some(error);
                    return;
                }
                self.long_data_bytes += reader.0.len();
                statement.long_data.by_parameter.entry(index).or_default().extend_from_slice(reader.0);
            }
        }
    }

    pub fn reset(&mut self, body: &[u8]) -> Result<(), ServerError> {
        let id = Reader(body).u32().map_err(errors::malformed)?;
        let statement = self.by_id.get_mut(&id).ok_or_else(|| errors::unknown_statement(id))?;
        statement.long_data.take(&mut self.long_data_bytes);
        Ok(())
    }

    pub fn close(&mut self, body: &[u8]) {
        if let Some(mut statement) = Reader(body).u32().ok().and_then(|id| self.by_id.remove(&id)) {
            statement.long_data.take(&mut self.long_data_bytes);
        }
    }

    /// Closes all statements. Their numbers are not given out again, so a stale number cannot run another
    /// statement's SQL.
    pub fn clear(&mut self) {
        *self = Self { last_id: self.last_id, ..Self::default() };
    }
}

fn translate(value: ValueRef<'_>) -> Option<Value<'_>> {
    match value {
        wire::Value::Null => Some(Value::Null),
        wire::Value::Int(number) => Some(Value::Int(number)),
        wire::Value::Double(number) => number.is_finite().then_some(Value::Double(number)),
        wire::Value::Decimal(digits) => Value::parse_decimal(digits),
        wire::Value::Bytes(bytes) => Some(Value::Bytes(Cow::Borrowed(bytes))),
    }
}
