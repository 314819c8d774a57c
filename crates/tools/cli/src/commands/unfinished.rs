//! The note with which an interrupted `synod member add` or `replace` goes on where it was.
//!
//! The cluster cannot tell a second run from an order for one more member, and it forgets the kind of a member that it has
//! removed. So the note lies beside the operator's file, from before the first change until the command has finished,
//! or `member wait` has seen the newcomer join. A newcomer can also join unwatched, so the note names the other members: once
//! those have changed, only the operator knows whether a command is still the same order.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use synod_types::{MemberId, MemberKind};

use crate::remote::ClusterPoll;

/// What the operator has typed, apart from the newcomer's number.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub replaces: Option<MemberId>,
    pub host: Option<String>,
    pub kind: Option<MemberKind>,
}

impl Request {
    /// The members that it leaves alone.
    fn bystanders(&self, newcomer: MemberId, poll: &ClusterPoll) -> Vec<MemberId> {
        poll.members().map(|(id, _)| id).filter(|&id| id != newcomer && Some(id) != self.replaces).collect()
    }
}

/// The notes of one cluster, one for each newcomer.
pub struct Notes {
    pub admin_file: PathBuf,
}

impl Notes {
    /// The number and the kind of the newcomer of an earlier run, if it is the `wanted` one. Fails if that run may be long over.
    pub fn find(
        &self,
        request: &Request,
        wanted: Option<MemberId>,
        poll: &ClusterPoll,
    ) -> Result<Option<(MemberId, MemberKind)>> {
        let numbers = (1..=MemberId::MAX).map(MemberId::new);
        let found = numbers.filter(|&id| wanted.is_none_or(|wanted| wanted == id)).find_map(|id| {
            let (earlier, kind, others): (Request, _, Vec<MemberId>) =
                serde_json::from_slice(&fs::read(self.file(id)).ok()?).ok()?;
            (earlier == *request).then_some((id, kind, others))
        });
        let Some((id, kind, others)) = found else { return Ok(None) };
        ensure!(
            wanted.is_some() || poll.member(id).is_err() || others == request.bystanders(id, poll),
            "an earlier run of this command has added member {id}, and the other members have changed since. To finish that run, \
             add `{}{id}`. To add another member, give a new number instead",
            if request.replaces.is_some() { "--with " } else { "" }
        );
        Ok(Some((id, kind)))
    }

    /// The operator's files may be read-only, which must not keep a member from being added.
    pub fn write(&self, request: &Request, id: MemberId, kind: MemberKind, poll: &ClusterPoll) {
        let note = serde_json::json!([request, kind, request.bystanders(id, poll)]);
        if fs::write(self.file(id), note.to_string()).is_err() {
            say!("If this is interrupted, name member {id} and its kind when you run it again.");
        }
    }

    pub fn remove(&self, id: MemberId) {
        let _ = fs::remove_file(self.file(id));
    }

    fn file(&self, id: MemberId) -> PathBuf {
        self.admin_file.with_added_extension(format!("adding-{id}"))
    }
}
