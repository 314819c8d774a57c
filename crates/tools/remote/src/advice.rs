//! From what is wrong with a cluster to what an operator should do.

use synod_types::{MemberId, Symptom};

use super::{CatchUpProgress, MemberReport, Obstacle, Role};

pub(super) const ON_NAMES: &str = "The lookup of the members' names fails or is slow, so the cluster may well be taking \
    writes. Check the names, and this machine's name servers.";

/// `votes` is how many the membership has, those of disks that are gone included.
pub(super) fn on(primary: Option<MemberId>, votes: usize, members: &[MemberReport]) -> Vec<String> {
    if members.iter().all(|member| member.log_error.is_some()) {
        let reason = members.iter().find_map(|member| member.log_error.as_deref()).unwrap_or_default();
        return vec![format!(
            "No log node answers ({reason}). If the cluster is stopped, `synod up` starts it."
        )];
    }
    let has_majority = primary.is_some() || present(members) > votes / 2;
    // While the primary runs a schema change, replicas lag only because they wait for its result.
    let is_awaited = members.iter().any(|member| member.holdup.is_some() && member.is_changing_schema);
    let on_each = members
        .iter()
        .filter(|member| !(is_awaited && member.role == Role::Replica && member.in_touch))
        .filter_map(|member| on_waiting(member, members).or_else(|| on_member(member, has_majority)));
    on_the_whole(primary, votes, members)
        .into_iter()
        .chain(members.iter().filter(|member| member.is_unreached).map(on_unreached))
        .chain(members.iter().filter_map(on_sickness))
        .chain(members.iter().filter_map(on_clock))
        .chain(on_each)
        .collect()
}

fn on_unreached(MemberReport { id, sql, .. }: &MemberReport) -> String {
    format!(
        "A router cannot reach member {id} at {sql}, though its store runs. Another member is the primary if one can be \
         reached. Check the firewall and the router's address for it."
    )
}

fn on_sickness(member: &MemberReport) -> Option<String> {
    let (id, symptom) = (member.id, member.sick?);
    let suspect = match symptom {
        Symptom::Cpu => "what else runs on its machine, and its CPU quota",
        Symptom::LogDisk | Symptom::StoreDisk => "that disk, and what else uses it",
        Symptom::Network => "its network, and whether its log node gets to run",
    };
    Some(format!("Member {id} is sick: {symptom}. Another is the primary if one can be. Check {suspect}."))
}

fn on_clock(member: &MemberReport) -> Option<String> {
    let (id, ahead) = (member.id, member.clock_ahead_seconds?);
    let (seconds, way) = (ahead.unsigned_abs(), if ahead > 0 { "ahead of" } else { "behind" });
    Some(format!(
        "Member {id}'s clock is {seconds} s {way} the others. Commit times follow the others. Check its time service."
    ))
}

fn present(members: &[MemberReport]) -> usize {
    members.iter().filter(|member| member.voter && member.log_error.is_none()).count()
}

fn on_the_whole(primary: Option<MemberId>, votes: usize, members: &[MemberReport]) -> Option<String> {
    let present = present(members);
    let majority = votes / 2 + 1;
    let heard =
        present - members.iter().filter(|it| it.voter && it.obstacle == Some(Obstacle::CutOff)).count();
    match primary {
        None if present < majority => {
            Some(format!("No writes: only {present} of {votes} voters answer and can vote. {}", to_regain_majority(majority, members)))
        }
        None if members.iter().any(|member| member.obstacle == Some(Obstacle::NoLeader)) => Some(
            "No writes: no log node leads. An election takes about a lease period. If this lasts, they cannot \
             reach each other: check the network."
                .into(),
        ),
        None => Some("No writes: no store is ready to be the primary yet.".into()),
        Some(_) if heard <= majority && heard < members.iter().filter(|it| it.kind.may_vote()).count() => {
            Some("No vote to spare: one more failure stops writes.".into())
        }
        Some(_) => None,
    }
}

fn to_regain_majority(majority: usize, members: &[MemberReport]) -> &'static str {
    let waiting = members.iter().filter(|member| member.awaited.is_some()).count();
    let is_up = |id: &MemberId| members.iter().any(|member| member.id == *id && member.log_error.is_none());
    let waits_in_vain = |member: &MemberReport| {
        member.awaited.iter().flatten().any(|awaited| *awaited == member.id || !is_up(awaited))
    };
    if present(members) + waiting >= majority && members.iter().any(waits_in_vain) {
        "If no disk was restored from a snapshot or a backup, and no force was begun on a member that is down, \
         `synod member vouch` lets those that are up go on, and loses nothing."
    } else if members.iter().any(|member| member.log_error.is_some()) {
        "Bring the others back with their disks. Only if those are lost for good, see `synod member force --help`."
    } else if members.iter().any(|member| member.awaited.is_some()) {
        "The others are checking their disks against each other."
    } else {
        "The other folders are copies, empty or old, and only a majority can give them votes. Put the \
         original folders back, or see `synod member force --help`."
    }
}

/// For a member that is surveying the others.
fn on_waiting(member: &MemberReport, members: &[MemberReport]) -> Option<String> {
    let (id, awaited) = (member.id, member.awaited.as_ref()?);
    let why = format!(
        "Member {id} cannot tell whether its disk is old, as after a reboot, and casts no vote until"
    );
    if awaited.is_empty() {
        return Some(format!("{why} it has fetched the newest log from its peers."));
    }
    if *awaited == [id] {
        return Some(format!("{why} you vouch for it: it is the only voter, or may have been."));
    }
    let names: Vec<_> = awaited.iter().map(|id| format!("member {id}")).collect();
    let is_down = |other: &MemberReport| awaited.contains(&other.id) && other.log_error.is_some();
    let remedy = match members.iter().any(is_down) {
        true => "Start the missing log nodes.",
        false => "If that lasts, check the network between them.",
    };
    Some(format!("{why} it has heard from {}. {remedy}", names.join(" and ")))
}

fn on_member(member: &MemberReport, has_majority: bool) -> Option<String> {
    let id = member.id;
    let fix = match has_majority {
        true => format!("Start it again, or if its machine is lost, run `synod member replace {id}`."),
        false => "Start it again: it takes a majority to replace a member.".into(),
    };
    let has_leader = member.obstacle != Some(Obstacle::NoLeader);
    let obstacle = member.obstacle.filter(|it| member.store_error.is_none() || *it == Obstacle::Contradicted);
    if let Some(advice) = obstacle.and_then(|obstacle| obstacle.advice(id)) {
        return Some(advice);
    }
    Some(match (&member.log_error, &member.store_error, &member.progress) {
        (Some(error), Some(_), _) => format!("Member {id} does not answer ({error}). {fix}"),
        (Some(error), None, _) => {
            format!("Member {id}'s log node does not answer ({error}). Start it again.")
        }
        (None, Some(error), _) => format!("Member {id}'s store does not answer ({error}). Start it again."),
        _ if member.lacks_vote() && !has_leader => {
            format!("Member {id} has no vote, and there is no leader to give it one.")
        }
        (None, None, Some(progress)) => on_progress(member, progress, has_leader && !member.disks.is_full()),
        _ if member.lacks_vote() => {
            format!("Member {id} has no vote yet. The leader gives it one once it has caught up.")
        }
        _ if member.role == Role::Recovering => {
            format!("Member {id} serves once it has heard from a majority.")
        }
        _ if !member.in_touch => {
            format!("Member {id} hears from no leader. If that lasts, check its network.")
        }
        _ if member.refuses_logins => format!(
            "Member {id} refuses logins, though it keeps up. After a start, PostgreSQL waits for the end of any transaction \
             on the primary that has written under more than 64 savepoints."
        ),
        _ => return None,
    })
}

/// Only a gap that has been seen to shrink, with nothing in its way, is said to need no help.
fn on_progress(member: &MemberReport, progress: &CatchUpProgress, is_unhindered: bool) -> String {
    let outlook = match progress.is_closing {
        _ if member.is_changing_schema => " It applies the rest once that ends.",
        _ if progress.is_waiting() => "",
        Some(true) if is_unhindered => " It needs no help.",
        Some(false) => {
            " The gap did not shrink just now. If that lasts, check its messages, its disk and its network."
        }
        _ => "",
    };
    format!("Member {} is {}.{outlook}", member.id, member.describe_lag(progress))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(id: u8, is_up: bool) -> MemberReport {
        let error = (!is_up).then(|| "refused".to_string());
        MemberReport {
            log_build: None,
            store_build: None,
            server_version: None,
            id: MemberId::new(id),
            role: if is_up { Role::Replica } else { Role::Down },
            kind: Default::default(),
            voter: true,
            copy: None,
            awaited: None,
            sick: None,
            is_unreached: false,
            clock_ahead_seconds: None,
            candidacy: Default::default(),
            sql: String::new(),
            chosen: None,
            applied: None,
            lag: None,
            lag_ms: None,
            ready: is_up,
            holdup: None,
            is_paced: false,
            is_changing_schema: false,
            unreadable: Default::default(),
            refuses_logins: false,
            in_touch: is_up,
            log_bytes: None,
            disks: Default::default(),
            log_error: error.clone(),
            store_error: error,
            progress: None,
            obstacle: None,
        }
    }

    #[test]
    fn only_a_gap_that_is_seen_to_close_needs_no_help() {
        let needs_no_help = |is_closing| {
            let progress = CatchUpProgress {
                task: "catching up".into(),
                done: 1,
                total: 9,
                seconds_left: None,
                is_closing,
            };
            let members = [
                member(1, true),
                member(2, true),
                MemberReport { progress: Some(progress), ..member(3, true) },
            ];
            on(Some(MemberId::new(1)), 3, &members).concat().contains("needs no help")
        };
        assert_eq!([Some(true), Some(false), None].map(needs_no_help), [true, false, false]);
    }

    #[test]
    fn force_is_mentioned_only_without_a_majority_and_replace_only_with_one() {
        let advice = |primary: bool, up: [bool; 3]| {
            let members = [member(1, up[0]), member(2, up[1]), member(3, up[2])];
            on(primary.then_some(MemberId::new(1)), 3, &members).join("\n")
        };
        assert_eq!(advice(true, [true; 3]), "");
        assert!(advice(true, [true, true, false]).starts_with("No vote to spare"));
        assert!(!advice(false, [true, true, false]).contains("force"));
        assert!(advice(false, [true, false, false]).contains("synod member force"));
        assert!(advice(false, [true, true, false]).contains("synod member replace 3"));
        assert!(!advice(false, [true, false, false]).contains("synod member replace"));
        assert!(!advice(false, [false; 3]).contains("force"));
    }
}
