//! A statement that the old server has logged as text, with the session that it ran in.

use std::ops::Range;

use bytes::Buf;
use synod_binlog::way_back::is_about_accounts;
use synod_mariadb_audit::{literal, quote};
use synod_mariadb_server::tokens;

use crate::stream::Event;

/// A flag of the event: its database is the statement's subject, and need not exist.
const NEEDS_NO_DATABASE: u8 = 8;
/// Another: it has used something that only its session has, such as a temporary table.
const NEEDS_ITS_SESSION: u8 = 4;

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
    /// Why it would do something else in the cluster, if it would.
    pub obstacle: Option<&'static str>,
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
        let logged = body.get(1..)?;
        let (named, is_rename) =
            (naming(&sender, logged), words(logged).first().is_some_and(|it| it.0 == b"rename"));
        let obstacle = match named {
            None => Some("the binlog does not say who its CURRENT_USER or CURRENT_ROLE is"),
            _ if is_rename && event.flags() & NEEDS_ITS_SESSION != 0 => Some("it renames a temporary table"),
            _ => None,
        };
        Some(Self {
            preparation,
            text: named.unwrap_or_else(|| logged.into()),
            error: error.into(),
            obstacle,
        })
    }
}

/// A statement's words in lower case, each with its place, apart from any `SET STATEMENT ... FOR`.
fn words(text: &[u8]) -> Vec<(Vec<u8>, Range<usize>)> {
    let mut words = Vec::from_iter(tokens(text).map(|word| {
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        (word.to_ascii_lowercase(), start..start + word.len())
    }));
    while matches!(&words[..], [(set, _), (next, _), ..] if set == b"set" && next == b"statement") {
        let end = words.iter().position(|it| it.0 == b"for").unwrap_or(0);
        words.drain(..=end);
    }
    words
}

/// Spells out the `sender` where a statement means it without naming it. The follower would otherwise take its place, as an
/// event's definer, a role's administrator or a grantee. Gives nothing if the sender is needed and unknown.
fn naming(sender: &str, text: &[u8]) -> Option<Vec<u8>> {
    let (words, places): (Vec<_>, Vec<_>) = words(text).into_iter().unzip();
    let words = Vec::from_iter(words.iter().map(Vec::as_slice));
    let after = |at: usize| places[at].end..places[at].end;
    // The server logs either a user or a role, which has no host.
    let own = if sender.contains("`@`") { b"current_user" } else { b"current_role" };
    let mentions = |among: Range<usize>| {
        let found = among.filter(|&at| matches!(words[at], b"current_user" | b"current_role"));
        Option::<Vec<_>>::from_iter(found.map(|at| {
            let last = if matches!(words[at + 1..], [b"(", b")", ..]) { at + 2 } else { at };
            (words[at] == own).then(|| (places[at].start..places[last].end, ""))
        }))
    };
    let edits = match words[..] {
        [b"alter", b"event", ..] => vec![(after(0), " DEFINER = ")],
        [b"alter", b"definer", b"=", _, ..] => mentions(3..4)?,
        [b"create", b"role", ..] | [b"create", b"or", b"replace", b"role", ..]
            if !words.windows(2).any(|it| matches!(it, [b"with", b"admin"])) =>
        {
            vec![(after(words.len() - 1), " WITH ADMIN ")]
        }
        _ if is_about_accounts(text) => mentions(0..words.len())?,
        _ => Vec::new(),
    };
    let mut named = text.to_vec();
    for (place, start) in edits.iter().rev() {
        named.splice(place.clone(), format!("{start}{sender} ").into_bytes());
    }
    (edits.is_empty() || !sender.is_empty()).then_some(named)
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
            let value = number(&mut rest, bytes)?;
            all.push(match *variable {
                // It is logged as the ID of a collation, which need not be its default one.
                "character_set_client" => format!(
                    "{variable} = (SELECT character_set_name FROM information_schema.collation_character_set_applicability WHERE id = {value})"
                ),
                _ => format!("{variable} = {value}"),
            });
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
                let parts = parts.iter().take(if parts[1].is_empty() { 1 } else { 2 });
                sender = Vec::from_iter(parts.map(|it| quote(&String::from_utf8_lossy(it)))).join("@");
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
