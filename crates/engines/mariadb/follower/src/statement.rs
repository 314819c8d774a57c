//! A statement that the old server has logged as text, with the session that it ran in.

use bytes::Buf;
use synod_mariadb_audit::{literal, quote};

use crate::stream::Event;

/// A flag of the event: its database is the statement's subject, and need not exist.
const NEEDS_NO_DATABASE: u8 = 8;

/// The switches that are logged as bits: the variable, its bit, and whether a set bit means on.
const SWITCHES: [(&str, u32, bool); 4] = [
    ("check_constraint_checks", 15, false),
    ("explicit_defaults_for_timestamp", 24, true),
    ("foreign_key_checks", 26, false),
    ("sql_if_exists", 28, true),
];

pub struct Statement {
    /// The request that makes a new session like the one on the old server.
    pub preparation: String,
    /// In the client's own character set.
    pub text: Vec<u8>,
    /// The error in which it ended there, or 0.
    pub error: u32,
}

impl Statement {
    pub fn decode(event: &Event) -> Option<Self> {
        let mut body = event.body().get(8..)?;
        let (database_bytes, error) = (body.try_get_u8().ok()?, body.try_get_u16_le().ok()?);
        let settings_bytes = body.try_get_u16_le().ok()?;
        let (settings, sender) = assignments(body.split_off(..usize::from(settings_bytes))?, event.time())?;
        let database = String::from_utf8_lossy(body.split_off(..usize::from(database_bytes))?);
        // The old server has finished it, so no limit on its time may undo it here.
        let mut preparation = format!("SET max_statement_time = 31536000, {}", settings.join(", "));
        if !database.is_empty() && event.flags() & NEEDS_NO_DATABASE == 0 {
            preparation = format!("USE {}; {preparation}", quote(&database));
        }
        Some(Self { preparation, text: naming(&sender, body.get(1..)?), error: error.into() })
    }
}

/// Spells out the `sender` where a statement means it without saying so. The follower would otherwise take its place, as an
/// event's definer or a role's administrator.
fn naming(sender: &str, text: &[u8]) -> Vec<u8> {
    let lower = text.to_ascii_lowercase();
    let words = Vec::from_iter(lower.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty()));
    match words[..] {
        _ if sender.is_empty() => text.into(),
        [b"alter", b"event", ..] => {
            [b"ALTER DEFINER = ", sender.as_bytes(), &text.trim_ascii_start()["alter".len()..]].concat()
        }
        [b"create", b"role", ..] if !words.windows(2).any(|it| matches!(it, [b"with", b"admin"])) => {
            [text, b"\nWITH ADMIN ", sender.as_bytes()].concat()
        }
        _ => text.into(),
    }
}

/// Each setting is a code and a value, whose size depends on the code. Newer ones come last. Also gives the sender's account,
/// which is logged only if the statement has used it.
fn assignments(mut rest: &[u8], time: u32) -> Option<(Vec<String>, String)> {
    let mut sender = String::new();
    let mut all = vec![format!("timestamp = {time}")];
    let number = |rest: &mut &[u8], bytes| rest.try_get_uint_le(bytes).ok();
    let name = |rest: &mut &[u8]| {
        let bytes = usize::from(rest.try_get_u8().ok()?);
        rest.split_off(..bytes).map(Vec::from)
    };
    while let Ok(code) = rest.try_get_u8() {
        let (variables, bytes): (&[&str], _) = match code {
            1 => (&["sql_mode"], 8),
            3 => (&["auto_increment_increment", "auto_increment_offset"], 2),
            4 => (&["character_set_client", "collation_connection", "collation_server"], 2),
            7 => (&["lc_time_names"], 2),
            _ => (&[], 0),
        };
        for variable in variables {
            all.push(format!("{variable} = {}", number(&mut rest, bytes)?));
        }
        match code {
            0 => {
                let bits = number(&mut rest, 4)?;
                all.extend(
                    SWITCHES
                        .map(|(name, bit, is_on)| format!("{name} = {}", (bits >> bit & 1 == 1) == is_on)),
                );
            }
            // A member's `SYSTEM` is UTC. Its default zone is the one that stands for the old machine's.
            5 => all.extend(
                Some(name(&mut rest)?)
                    .filter(|zone| zone != b"SYSTEM")
                    .map(|zone| format!("time_zone = {}", literal("ascii", &zone))),
            ),
            11 => {
                let parts = [name(&mut rest)?, name(&mut rest)?];
                sender = parts.map(|it| quote(&String::from_utf8_lossy(&it))).join("@");
            }
            128 => all.push(format!("timestamp = {time}.{:06}", number(&mut rest, 3)?)),
            // The catalog, the database's collation, and the tables of an update.
            6 => drop(name(&mut rest)?),
            8 => drop(number(&mut rest, 2)?),
            9 => drop(number(&mut rest, 8)?),
            _ if variables.is_empty() => break,
            _ => {}
        }
    }
    Some((all, sender))
}
