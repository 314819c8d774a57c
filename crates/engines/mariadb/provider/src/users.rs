//! What the configured users may not do, though the server's privileges would let them.

use synod_config::Access;
use wsrep::Thread;

use crate::failure::{self, Failure};
use crate::member::Member;

/// Checks a statement that the thread is about to log.
pub fn check(member: &Member, thread: &Thread) -> Result<(), Failure> {
    let name = thread.user();
    let Some(user) = member.config.users.iter().find(|user| thread.is_remote() && user.name == name) else {
        return Ok(());
    };
    // Only `SET PASSWORD` and `SET DEFAULT ROLE` are logged. Any user may run those for its own account, which the
    // replicas that follow the binlog lack, and so any user could stop them.
    if thread.is_setting() {
        let why = "a configured user cannot change its own account; change its [[users]] entry instead";
        return Err(Failure::new(failure::NOT_SUPPORTED, why));
    }
    // The server checks some rights only after it has logged a statement. And it has one privilege for seeing triggers or
    // events and for changing them, which a reader of the binlog needs.
    if user.access == Access::ReadOnly {
        return Err(Failure::new(
            failure::DENIED,
            "a read-only user cannot change the schema or any account",
        ));
    }
    Ok(())
}
