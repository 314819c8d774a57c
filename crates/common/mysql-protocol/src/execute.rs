//! Prepared statements: the answer to `COM_STMT_PREPARE`, and `COM_STMT_EXECUTE`.

use bytes::BufMut;

use crate::value::bit;
use crate::{Done, Malformed, Reader, Value, ValueRef, column_type, command};

/// A statement that the server has prepared. Descriptions of its parameters and columns follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prepared {
    /// Names the statement on this connection.
    pub id: u32,
    /// How many columns its result has.
    pub columns: u16,
    /// How many values it takes.
    pub parameters: u16,
}

impl Prepared {
    /// Appends the payload.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(Done::OK);
        out.put_u32_le(self.id);
        out.put_u16_le(self.columns);
        out.put_u16_le(self.parameters);
        out.put_bytes(0, 3);
    }

    /// Reads a payload.
    pub fn decode(payload: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        let _marker = reader.u8()?;
        Ok(Self { id: reader.u32()?, columns: reader.u16()?, parameters: reader.u16()? })
    }
}

/// The type in which a client sends one parameter. The client may state it at the first execution only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParameterType {
    kind: u8,
    /// Whether it is an integer without a sign.
    pub unsigned: bool,
}

/// A request to run a prepared statement. Its values can be read only with that statement at hand.
#[derive(Clone, Copy, Debug)]
pub struct Execute<'a> {
    /// The statement's [`Prepared::id`].
    pub statement: u32,
    values: Reader<'a>,
}

impl<'a> Execute<'a> {
    /// Appends the whole payload.
    pub fn encode(statement: u32, values: &[Value], out: &mut Vec<u8>) {
        out.put_u8(command::STMT_EXECUTE);
        out.put_u32_le(statement);
        out.put_slice(&[0, 1, 0, 0, 0]); // No cursor; run it once.
        if values.is_empty() {
            return;
        }
        for eight in values.chunks(8) {
            out.put_u8(eight.iter().rfold(0, |nulls, value| nulls << 1 | u8::from(*value == Value::Null)));
        }
        out.put_u8(1); // The types follow.
        values.iter().for_each(|value| out.put_slice(&[kind_of(value), 0]));
        values.iter().for_each(|value| value.as_ref().encode_binary(kind_of(value), out));
    }

    /// Reads what follows the command byte. A request for a cursor gets the whole result instead,
    /// which the protocol allows.
    pub fn decode(body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(body);
        let (statement, _cursor, _runs) = (reader.u32()?, reader.u8()?, reader.u32()?);
        Ok(Self { statement, values: reader })
    }

    /// Gives `each` the statement's `count` values in order. `types` is remembered from one
    /// execution to the next, and `sent_ahead` has the values that came as long data.
    pub fn values(
        self,
        count: usize,
        types: &mut Vec<ParameterType>,
        sent_ahead: impl Fn(usize) -> Option<&'a [u8]>,
        mut each: impl FnMut(ValueRef<'a>),
    ) -> Result<(), Malformed> {
        if count == 0 {
            return Ok(());
        }
        let mut reader = self.values;
        let nulls = reader.take(count.div_ceil(8))?;
        if reader.u8()? != 0 {
            let pairs = reader.take(2 * count)?.chunks(2);
            types.clear();
            types.extend(pairs.map(|pair| ParameterType { kind: pair[0], unsigned: pair[1] & 0x80 != 0 }));
        }
        if types.len() != count {
            return Err(Malformed("the parameters' types were never sent"));
        }
        for (index, parameter) in types.iter().enumerate() {
            each(match sent_ahead(index) {
                Some(bytes) => Value::Bytes(bytes),
                None if bit(nulls, index) => Value::Null,
                None => Value::decode_binary(&mut reader, parameter.kind, parameter.unsigned)?,
            });
        }
        Ok(())
    }
}

fn kind_of(value: &Value) -> u8 {
    match value {
        Value::Null => column_type::NULL,
        Value::Int(_) => column_type::LONGLONG,
        Value::Double(_) => column_type::DOUBLE,
        Value::Decimal(_) => column_type::NEWDECIMAL,
        Value::Bytes(_) => column_type::VAR_STRING,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(body: &[u8], count: usize, types: &mut Vec<ParameterType>) -> Result<Vec<Value>, Malformed> {
        let mut values = Vec::new();
        Execute::decode(body)?.values(count, types, |_| None, |value| values.push(value.to_owned()))?;
        Ok(values)
    }

    #[test]
    fn values_survive_the_trip_and_no_shorter_packet_passes() {
        let mut values = vec![Value::Null, "text".into(), Value::Double(1.5), Value::Decimal(b"1.50".into())];
        values.extend((0..5).map(Value::Int).chain([Value::Null, Value::Int(-1)]));
        let mut payload = Vec::new();
        Execute::encode(7, &values, &mut payload);

        assert_eq!(read(&payload[1..], values.len(), &mut Vec::new()).unwrap(), values);
        for end in 1..payload.len() {
            assert!(read(&payload[1..end], values.len(), &mut Vec::new()).is_err());
        }
    }

    #[test]
    fn types_carry_over_from_the_last_execution() {
        let head = [7, 0, 0, 0, 0, 1, 0, 0, 0, 0];
        let typed = [&head[..], &[1, column_type::TINY, 0x80, 200]].concat();
        let untyped = [&head[..], &[0, 201]].concat();
        let mut types = Vec::new();

        assert!(read(&untyped, 1, &mut types).is_err());
        assert_eq!(read(&typed, 1, &mut types).unwrap(), [Value::Int(200)]);
        assert_eq!(read(&untyped, 1, &mut types).unwrap(), [Value::Int(201)]);
    }
}
