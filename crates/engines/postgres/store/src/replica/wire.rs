//! The few messages of PostgreSQL's protocol that a WAL sender needs.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

/// A standby sends only commands and reports.
const MOST_MESSAGE_BYTES: usize = 64 << 10;

/// Reads a message, and gives its kind and its body.
pub fn read(mut socket: &UnixStream) -> io::Result<(u8, Vec<u8>)> {
    let mut kind = [0];
    socket.read_exact(&mut kind)?;
    Ok((kind[0], read_body(socket)?))
}

/// Reads a length and a body, which is all that the first message has.
pub fn read_body(mut socket: &UnixStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length =
        (u32::from_be_bytes(length) as usize).checked_sub(4).filter(|&length| length <= MOST_MESSAGE_BYTES);
    let mut body = vec![0; length.ok_or(io::ErrorKind::InvalidData)?];
    socket.read_exact(&mut body).map(|()| body)
}

/// Sends a message whose body consists of `parts`.
pub fn write(mut socket: &UnixStream, kind: u8, parts: &[&[u8]]) -> io::Result<()> {
    let length = 4 + parts.iter().map(|part| part.len() as u32).sum::<u32>();
    socket.write_all(&[&[&[kind][..], &length.to_be_bytes()], parts].concat().concat())
}

/// Sends a result with one row of text.
pub fn write_row(socket: &UnixStream, values: &[&str]) -> io::Result<()> {
    const TEXT_TYPE: u32 = 25;
    let count = (values.len() as u16).to_be_bytes();
    // A name, no table, the type, no fixed size or modifier, and the text format.
    let column = [&b"value\0"[..], &[0; 6], &TEXT_TYPE.to_be_bytes(), &[0xff; 6], &[0; 2]].concat();
    write(socket, b'T', &[&count, &column.repeat(values.len())])?;
    let cells =
        values.iter().flat_map(|value| [&(value.len() as u32).to_be_bytes(), value.as_bytes()].concat());
    write(socket, b'D', &[&count, &Vec::from_iter(cells)])?;
    write(socket, b'C', &[b"SELECT 1\0"])
}
