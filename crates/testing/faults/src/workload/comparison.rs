//! Shows that the members hold the same rows in every table, and not only in those that the checker replays.

use std::time::Duration;

use synod_cluster::command::finish;

use super::session::{Failure, Session};
use super::{Context, HEALTH_PATIENCE};
use crate::fuzz::contents::Contents;
use crate::history::{Member, Position};
use crate::promise::Promise;

/// Leaves it to `synod verify`.
pub fn verify(Context { target, recorder, .. }: &Context) {
    let verified = target.run(&["verify"], Duration::from_secs(600));
    recorder
        .observe(Promise::SameRows, verified.map(drop).map_err(|error| format!("synod verify {error:#}")));
    // Members mend a difference by themselves, and then only the rows that they keep tell of it.
    if let Ok(status) = finish(&mut target.command(&["status"]), Duration::from_secs(60))
        && status.stdout.contains("a majority outvoted")
    {
        recorder.observe(Promise::SameRows, Err(status.stdout));
    }
}

/// Does it by SQL, once nothing can commit any more. Each member has then reached the end of the primary's log.
pub fn read_and_compare(context: &Context) {
    let compare = || {
        let primary = context.target.primary(HEALTH_PATIENCE).ok_or("there is no primary")?;
        let end = Session::open(&context.target, Some(primary), HEALTH_PATIENCE)
            .and_then(|mut session| session.number("SELECT synod_position()"))
            .map_err(|failure| format!("the primary's position: {failure}"))?;
        let parts_of = |member| {
            let contents = read(context, member, end);
            contents.map(|it| it.parts).map_err(|failure| format!("member {member}'s rows: {failure}"))
        };
        let expected = parts_of(primary)?;
        context.target.member_list().into_iter().try_for_each(|member| {
            let parts = parts_of(member)?;
            let odd = expected.keys().chain(parts.keys()).find(|&it| parts.get(it) != expected.get(it));
            odd.map_or(Ok(()), |part| Err(format!("members {member} and {primary} differ in the {part}")))
        })
    };
    context.recorder.observe(Promise::SameRows, compare());
}

fn read(context: &Context, member: Member, position: Position) -> Result<Contents, Failure> {
    let mut session = Session::open(&context.target, Some(member), HEALTH_PATIENCE)?;
    session.query(&context.dialect().read_from(position, HEALTH_PATIENCE))?;
    let mut contents = Contents::default();
    context.dialect().read_contents(&mut session, &context.target.database, &mut contents)?;
    Ok(contents)
}
