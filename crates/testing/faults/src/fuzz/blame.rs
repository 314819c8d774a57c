//! Shows what was sent: all of it for the evidence, and for a finding the part that is most likely at fault.

use std::fmt::Write;
use std::time::Instant;

use synod_cluster::Position;
use synod_cluster::command::finish;
use synod_cluster::target::Target;

use super::client::{Exchange, PATIENCE, Transcript};
use super::script::{FIRST_MARK, Mark};

/// How many statements are shown for a clue that many have.
const SHOWN: usize = 12;

/// A connection's requests as SQL, with their times since `start` and their errors as comments.
pub fn whole(transcript: &Transcript, start: Instant) -> String {
    let lines = transcript.exchanges.iter().map(|exchange| line(exchange, start) + "\n");
    format!("-- {}\n{}", transcript.name, lines.collect::<String>())
}

/// What to look for among the statements, if a record of the log is at fault: its SQL, or else one of its marks.
pub fn clue_at(target: &Target, position: Position) -> Option<String> {
    let mut tail = target.command(&["tail", "--from", &position.to_string()]);
    let output = finish(&mut tail, PATIENCE).ok()?.stdout;
    let record = output.lines().next()?;
    if let Some((_, rest)) = record.split_once("\"sql\":") {
        return serde_json::Deserializer::from_str(rest).into_iter().next()?.ok();
    }
    let (_, marks) = record.split_once("\"marks\"")?;
    let mut numbers = marks.split(|c: char| !c.is_ascii_digit());
    numbers.find(|number| number.parse().is_ok_and(|mark: Mark| mark >= FIRST_MARK)).map(Into::into)
}

/// The one connection that sent `clue`, or the last writes with it if there were several. A clue such as `session 7`
/// names a connection, though each server has its own numbers.
pub fn suspects(transcripts: &[Transcript], clue: &str, start: Instant) -> String {
    let has_clue = |exchange: &&Exchange| {
        (clue.contains(' ') && exchange.sql.contains(clue))
            || exchange.sql.split(|c: char| !c.is_alphanumeric()).any(|word| word == clue)
    };
    let is_sender = |it: &&Transcript| {
        it.name.ends_with(&format!(" as {clue}")) || it.exchanges.iter().any(|it| has_clue(&it))
    };
    let senders: Vec<&Transcript> = transcripts.iter().filter(is_sender).collect();
    if senders.len() == 1 || clue.starts_with("session") {
        return senders.iter().rev().take(2).map(|sender| whole(sender, start)).collect();
    }
    let mut suspects = Vec::new();
    for Transcript { name, exchanges, .. } in transcripts {
        let writes = exchanges.iter().filter(has_clue).filter(|it| !it.sql.starts_with("SELECT"));
        suspects.extend(writes.map(|exchange| (name, exchange)));
    }
    suspects.sort_by_key(|(_, exchange)| exchange.sent);
    let mut text = String::new();
    for (name, exchange) in &suspects[suspects.len().saturating_sub(SHOWN)..] {
        writeln!(text, "{} in {name}", line(exchange, start)).expect("writing to a string cannot fail");
    }
    text
}

fn line(Exchange { sent, took, sql, failure }: &Exchange, start: Instant) -> String {
    let answer = failure.as_ref().map_or("ok".into(), |failure| failure.to_string().replace('\n', " "));
    format!("{sql}; -- at {:.4} s, after {} ms: {answer}", (*sent - start).as_secs_f64(), took.as_millis())
}
