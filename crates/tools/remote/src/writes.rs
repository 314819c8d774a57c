//! What `synod status` says when writes are held up, or would be if the primary failed.

use synod_runtime::{Holdup, HoldupCause};

use super::{MemberReport, Role, list};

/// Whether the primary has no successor. The only voter of a cluster is not expected to have one.
pub(super) fn lacks_successor(votes: usize, members: &[MemberReport]) -> bool {
    let has_primary = members.iter().any(|member| member.role == Role::Primary);
    has_primary && votes > 1 && !members.iter().any(|member| member.role != Role::Primary && member.ready)
}

/// What stops writes or reads now, and then what would.
pub(super) fn advice(votes: usize, members: &[MemberReport]) -> Vec<String> {
    let mut lines = Vec::from_iter(members.iter().filter_map(on_holdup));
    lines.extend(on_unreadable_tables(members));
    if lacks_successor(votes, members) {
        let others = members.iter().filter(|member| member.role != Role::Primary && member.kind.is_full());
        let reasons: Vec<String> = others.map(why_not_ready).collect();
        lines.push(format!(
            "No member could take over: {}. If the primary fails now, writes stop until one is ready.",
            if reasons.is_empty() { "there is no other full member".into() } else { reasons.join("; ") }
        ));
    }
    if members.iter().any(|member| member.is_paced && member.holdup.is_none()) {
        lines.push(
            "The primary is slowing writes, because no replica keeps up. If that lasts, give the replicas as much CPU \
             and disk as the primary."
                .into(),
        );
    }
    lines
}

fn on_holdup(member: &MemberReport) -> Option<String> {
    let (id, holdup @ Holdup { cause, .. }) = (member.id, member.holdup?);
    let remedy = match cause {
        HoldupCause::SchemaChange => {
            format!(
                "They resume when it ends, and a failover would lose it. SHOW PROCESSLIST on member {id} names it."
            )
        }
        HoldupCause::Replicas => "Check the replicas' CPU and disks.".into(),
        HoldupCause::Log => "Check the log nodes' disks, and the network between them.".into(),
        HoldupCause::Store => format!("Check member {id}'s disk, or run `synod switchover`."),
        HoldupCause::Lock => {
            format!(
                "SHOW PROCESSLIST on member {id} lists the sessions. KILL the one that holds it. On PostgreSQL, use \
                 pg_blocking_pids and pg_terminate_backend."
            )
        }
        HoldupCause::Connections => "Close some, or raise `store.max_connections`.".into(),
        HoldupCause::Setting => format!("Turn it off on member {id} with SET GLOBAL."),
    };
    Some(format!("No writes: {holdup}. {remedy}"))
}

fn on_unreadable_tables(members: &[MemberReport]) -> Option<String> {
    let (table, why) = members.iter().find_map(|member| member.unreadable.first_key_value())?;
    let having = members.iter().filter(|member| member.unreadable.contains_key(table));
    let having: Vec<_> = having.map(|member| member.id).collect();
    let others = members.iter().flat_map(|member| member.unreadable.keys()).any(|other| other != table);
    Some(format!(
        "Table {table} cannot be read on {}: {why}. {}See \"A table that cannot be read\" in the runbook.",
        list(&having),
        if others { "`synod status --json` names further tables. " } else { "" }
    ))
}

fn why_not_ready(member: &MemberReport) -> String {
    format!("member {} is {}", member.id, member.trouble().unwrap_or_default())
}

/// A lag as status shows it, such as "12.3 s".
pub fn in_seconds(lag_ms: u64) -> String {
    format!("{:.1} s", lag_ms as f64 / 1e3)
}
