//! Reading answers. A request has one [`Response`], which has a [`Reply`] for each statement.

use super::{Connection, Error};
use crate::{Column, Done, Malformed, Reader, RowFormat, ServerError, Value, ValueRef, status};

/// What one successful statement gave.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reply {
    /// The result's columns; none if the statement has no result.
    pub columns: Vec<Column>,
    /// The result's rows.
    pub rows: Vec<Vec<Value>>,
    /// How many rows the statement changed.
    pub affected_rows: u64,
    /// The position that Synod read or committed at.
    pub position: Option<u64>,
}

impl Reply {
    /// The rows as text, which is handy for comparing.
    pub fn text(&self) -> Vec<Vec<String>> {
        self.rows.iter().map(|row| row.iter().map(Value::to_string).collect()).collect()
    }
}

/// What the statements of one request gave, in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Response {
    /// One for each statement that succeeded.
    pub replies: Vec<Reply>,
    /// Why the statement after those failed. The rest were not run.
    pub error: Option<ServerError>,
}

impl Response {
    /// The last statement's reply, if every statement succeeded.
    pub fn last(mut self) -> Result<Reply, Error> {
        match self.error {
            Some(error) => Err(error.into()),
            None => Ok(self.replies.pop().unwrap_or_default()),
        }
    }
}

impl Connection {
    pub(super) fn has_more_replies(&self) -> bool {
        self.status & status::MORE_RESULTS != 0
    }

    pub(super) async fn read_response(&mut self, format: RowFormat) -> Result<Response, Error> {
        let mut replies = Vec::new();
        loop {
            let mut rows = Vec::new();
            let mut keep = |row: &[ValueRef<'_>]| rows.push(row.iter().map(Value::to_owned).collect());
            match self.read_reply(format, &mut keep).await {
                Ok(reply) => replies.push(Reply { rows, ..reply }),
                Err(Error::Server(error)) => return Ok(Response { replies, error: Some(error) }),
                Err(error) => return Err(error),
            }
            if !self.has_more_replies() {
                return Ok(Response { replies, error: None });
            }
        }
    }

    pub(super) async fn read_reply(
        &mut self,
        format: RowFormat,
        visit: &mut impl FnMut(&[ValueRef<'_>]),
    ) -> Result<Reply, Error> {
        let mut packet = self.read_packet().await?;
        let mut columns = Vec::new();
        if *packet.first().ok_or(Malformed("an answer is empty"))? != Done::OK {
            for _ in 0..Reader(&packet).varint()? {
                columns.push(Column::decode(&self.read_packet().await?)?);
            }
            loop {
                packet = self.read_packet().await?;
                if Done::ends_rows(&packet) {
                    break;
                }
                visit(&format.decode_row(&packet, &columns)?);
            }
        }
        let done = Done::decode(&packet)?;
        self.status = done.status;
        Ok(Reply { columns, rows: Vec::new(), affected_rows: done.affected_rows, position: done.position })
    }
}
