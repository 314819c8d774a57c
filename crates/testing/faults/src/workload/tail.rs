//! Copies each member's own log into the history, through `synod tail`.
//!
//! It follows the logs while the run goes on, because they may be trimmed before it ends, and because an entry that
//! a member once called chosen must count against it even if it later thinks better of it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context as _, Result};
use serde::Deserialize;
use serde_json::Value;
use synod_cluster::command::drain;
use synod_cluster::wait_until;

use super::Context;
use crate::history::{Entry, Member, Position, Tail};
use crate::promise::Promise;

/// Copies a member's log from `next` on, across its restarts, until `done` is content with the next position due.
/// What the member has trimmed is skipped.
pub fn copy(
    context: &Context,
    member: Member,
    mut next: Position,
    done: impl Fn(Position) -> bool + Sync,
) -> Position {
    while !done(next) {
        let from = next;
        match copy_once(context, member, from, &done) {
            Ok((tail, complaint)) => {
                next = tail.entries.last().map_or(from, |entry| entry.position + 1);
                next = next.max(first_kept(&complaint).unwrap_or(0));
                context.recorder.history().tails.push(tail);
            }
            Err(error) => {
                context.recorder.observe(Promise::OneLog, Err(format!("tail of member {member}: {error:#}")));
                break;
            }
        }
        if next == from {
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    next
}

/// One process's lines, and what it said on leaving.
fn copy_once(
    context: &Context,
    member: Member,
    from: Position,
    done: &(impl Fn(Position) -> bool + Sync),
) -> Result<(Tail, String)> {
    let args = ["tail", "--follow", "--member", &member.to_string(), "--from", &from.to_string()];
    let mut child = context.target.command(&args).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("no pipe")?);
    let next = AtomicU64::new(from);
    let entries = std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let (mut entries, mut line) = (Vec::new(), String::new());
            // The last line of a killed process may be cut short.
            while lines.read_line(&mut line)? > 0 && line.ends_with('\n') {
                let entry = parse(&line, context).with_context(|| format!("in {line}"))?;
                next.store(entry.position + 1, Relaxed);
                entries.push(entry);
                line.clear();
            }
            anyhow::Ok(entries)
        });
        wait_until(Duration::MAX, Duration::from_millis(10), || {
            reader.is_finished() || done(next.load(Relaxed))
        });
        child.kill()?;
        reader.join().ok().context("the reader panicked")?
    });
    child.wait()?;
    Ok((Tail { member, from, entries: entries? }, drain(child.stderr.take())))
}

/// Where a trimmed log begins, which is the last number in the complaint about it.
fn first_kept(complaint: &str) -> Option<Position> {
    let line = complaint.lines().find(|line| line.contains("trimmed"))?;
    line.split(|c: char| !c.is_ascii_digit()).rev().find_map(|word| word.parse().ok())
}

#[derive(Deserialize)]
struct Line {
    position: Position,
    id: String,
}

fn parse(text: &str, context: &Context) -> Result<Entry> {
    let mut hasher = DefaultHasher::new();
    text.hash(&mut hasher);
    let line: Value = serde_json::from_str(text)?;
    let Line { position, id } = Line::deserialize(&line)?;
    let changes = context.dialect().changes_in(&line, &context.target.database)?;
    Ok(Entry { position, id, digest: hasher.finish(), changes })
}
