//! From what is wrong with a cluster to what an operator should do.

use synod_types::MemberId;

use super::{MemberReport, Role};

/// `votes` is how many the membership has, those of disks that are gone included.
pub(super) fn on(primary: Option<MemberId>, votes: usize, members: &[MemberReport]) -> Vec<String> {
    if members.iter().all(|member| member.log_error.is_some()) {
        let reason = members.iter().find_map(|member| member.log_error.as_deref()).unwrap_or_default();
        return vec![format!(
            "No log node answers ({reason}). If the cluster is stopped, `synod up` starts it."
        )];
    }
    on_the_whole(primary, votes, members).into_iter().chain(members.iter().filter_map(on_member)).collect()
}

fn on_the_whole(primary: Option<MemberId>, votes: usize, members: &[MemberReport]) -> Option<String> {
    let present = members.iter().filter(|member| member.voter && member.log_error.is_none()).count();
    let majority = votes / 2 + 1;
    match primary {
        None if present < majority => Some(format!(
            "No writes: only {present} of {votes} voters answer. Bring the others back with their disks. \
             Only if those are lost for good, see `synod member force --help`."
        )),
        None => Some("No writes: a primary is being elected, or waits for its store to catch up.".into()),
        Some(_) if present <= majority && present < members.len() => {
            Some("No vote to spare: one more failure stops writes.".into())
        }
        Some(_) => None,
    }
}

fn on_member(member: &MemberReport) -> Option<String> {
    let id = member.id;
    let mend = format!("Start it again, or if its machine is lost, run `synod member replace {id}`.");
    Some(match (&member.log_error, &member.store_error, &member.progress) {
        (Some(error), Some(_), _) => format!("Member {id} does not answer ({error}). {mend}"),
        (Some(error), None, _) => {
            format!("Member {id}'s log node does not answer ({error}). Start it again.")
        }
        (None, Some(error), _) => format!("Member {id}'s store does not answer ({error}). Start it again."),
        (None, None, Some(progress)) => format!("Member {id} is {progress}. It needs no help."),
        _ if !member.voter => {
            format!("Member {id} has no vote. It gets one by itself once it has caught up.")
        }
        _ if member.role == Role::Recovering => {
            format!("Member {id} serves once it has heard from a majority.")
        }
        _ if !member.in_touch => {
            format!("Member {id} hears from no leader. If that lasts, check its network.")
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(id: u8, is_up: bool) -> MemberReport {
        let error = (!is_up).then(|| "refused".to_string());
        MemberReport {
            id: MemberId::new(id),
            role: if is_up { Role::Replica } else { Role::Down },
            voter: true,
            sql: String::new(),
            chosen: None,
            applied: None,
            lag: None,
            in_touch: is_up,
            log_bytes: None,
            disks: Default::default(),
            log_error: error.clone(),
            store_error: error,
            progress: None,
        }
    }

    #[test]
    fn force_is_mentioned_only_when_no_majority_can_form() {
        let advice = |primary: bool, up: [bool; 3]| {
            let members = [member(1, up[0]), member(2, up[1]), member(3, up[2])];
            on(primary.then_some(MemberId::new(1)), 3, &members).join("\n")
        };
        assert_eq!(advice(true, [true; 3]), "");
        assert!(advice(true, [true, true, false]).starts_with("No vote to spare"));
        assert!(!advice(false, [true, true, false]).contains("force"));
        assert!(advice(false, [true, false, false]).contains("synod member force"));
        assert!(!advice(false, [false; 3]).contains("force"));
    }
}
