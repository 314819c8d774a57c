//! The questions that are put to a cluster between rounds.

use std::collections::BTreeMap;
use std::time::Duration;

use synod_cluster::target::Target;
use synod_cluster::{Member, wait_until};

use super::check::{self, Finding};
use super::client::PATIENCE;
use super::contents::{Contents, rows};
use super::model::Claim;
use crate::dialect;
use crate::workload::HEALTH_PATIENCE;
use crate::workload::session::{Failure, Session};

const POLL: Duration = Duration::from_millis(50);

/// Waits until the cluster has taken a write, every member serves, and nothing that a client sent can still commit.
pub fn settle(target: &Target) -> Result<(), Finding> {
    let write = format!("UPDATE {}.pulse SET beats = beats + 1", target.database);
    let position = insist("the cluster takes no write", || {
        let mut session = Session::open(target, None, PATIENCE)?;
        session.query(&write)?;
        session.number("SELECT synod_last_commit()")
    })?;
    target.await_health(position, HEALTH_PATIENCE).map_err(Finding::new)?;
    for member in target.member_list() {
        insist(&format!("member {member} does not come to rest"), || {
            let others = sessions(target, member)?;
            if others.is_empty() { Ok(()) } else { Err(Failure::Lost(format!("it still runs {others:?}"))) }
        })?;
    }
    Ok(())
}

/// What clients' sessions are doing, a line for each.
pub fn running(target: &Target) -> String {
    let mut text = String::new();
    for member in target.member_list() {
        for session in sessions(target, member).unwrap_or_default() {
            text += &format!("\n    on member {member}: {:.200}", session.join(" | "));
        }
    }
    text
}

/// Reads every member of a settled cluster, and judges it. The IDs of the claims from `first_new` on are looked up.
pub fn compare(target: &Target, claims: &[&Claim], first_new: usize) -> Vec<Finding> {
    let inspect = |member: Member| {
        insist(&format!("member {member} cannot be read"), || {
            let contents = Contents::read(target, member)?;
            let mut session = Session::open(target, Some(member), PATIENCE)?;
            let mut findings = Vec::from_iter(check::tickets_are_unique(&contents));
            findings.extend(check::indexes_are_sound(&contents));
            for (index, claim) in claims.iter().enumerate() {
                let id = claim.id.as_ref().filter(|_| index >= first_new);
                let status = id.map(|id| look_up(&mut session, id)).transpose()?;
                findings.extend(check::claim_is_true(claim, &contents, status.as_deref()));
            }
            Ok((contents, findings))
        })
    };
    let mut members = BTreeMap::new();
    let mut findings = Vec::new();
    let mut wrongs = BTreeMap::new();
    std::thread::scope(|scope| {
        let start = |member| (member, scope.spawn(move || inspect(member)));
        for (member, reader) in target.member_list().into_iter().map(start).collect::<Vec<_>>() {
            match reader.join().expect("readers do not panic") {
                Ok((contents, found)) => {
                    members.insert(member, contents);
                    for finding in found {
                        wrongs.entry(finding.what.clone()).or_insert((finding, Vec::new())).1.push(member);
                    }
                }
                Err(finding) => findings.push(finding),
            }
        }
    });
    for (finding, members) in wrongs.into_values().rev() {
        findings.push(Finding { what: format!("each member of {members:?} {}", finding.what), ..finding });
    }
    findings.extend(check::members_are_equal(&members));
    findings
}

/// Makes the database, and the table by which [`settle`] sees that writes are taken.
pub fn prepare(target: &Target) -> anyhow::Result<()> {
    target.await_health(0, HEALTH_PATIENCE).map_err(anyhow::Error::msg)?;
    let mut session = Session::open(target, target.primary(PATIENCE), PATIENCE)?;
    session.query(&format!("CREATE DATABASE {0}; USE {0}", target.database))?;
    session.query("CREATE TABLE pulse (id INT PRIMARY KEY, beats INT); INSERT INTO pulse VALUES (1, 0)")?;
    session.query("CREATE TABLE marks (id BIGINT PRIMARY KEY, ticket BIGINT)")?;
    if let Some(tables) = dialect::of(target.engine).fixed_tables() {
        session.query(tables)?;
    }
    Ok(())
}

fn sessions(target: &Target, member: Member) -> Result<Vec<Vec<String>>, Failure> {
    let mut session = Session::open(target, Some(member), PATIENCE)?;
    session.query(dialect::of(target.engine).read_local())?;
    let own = session.id().to_string();
    let mut others = rows(&mut session, "SHOW FULL PROCESSLIST")?;
    others.retain(|row| row[0] != own && row[1] == target.user);
    Ok(others)
}

fn look_up(session: &mut Session, id: &str) -> Result<String, Failure> {
    let status = session.text(&format!("SELECT synod_txn_status('{id}')"))?;
    if status == "pending" { Err(Failure::Lost(format!("{id} is still pending"))) } else { Ok(status) }
}

/// Tries until it works. A busy machine can cause a change of primary at any time, and that closes sessions.
fn insist<T>(otherwise: &str, mut attempt: impl FnMut() -> Result<T, Failure>) -> Result<T, Finding> {
    let mut result = Err(Failure::Lost("it was never tried".into()));
    wait_until(PATIENCE, POLL, || {
        result = attempt();
        result.is_ok()
    });
    result.map_err(|failure| Finding::new(format!("{otherwise}: {failure}")))
}
