//! Has the store's own sessions give way to clients.
//!
//! A statement that copies, renames or drops a database fails if another session stays in it for five seconds. But the server first ends
//! any worker of autovacuum there, so the store's sessions pass for such workers. The store then logs in again.

use std::ffi::{c_int, c_void};

use super::pg;

/// The place of `ProcArrayLock` among the server's locks, which its headers give only in a macro.
const PROCESS_ARRAY_LOCK: usize = 4;
const GIVES_WAY: u8 = pg::PROC_IS_AUTOVACUUM as u8;

static mut NEXT_ACCESS: pg::object_access_hook_type = None;

pub(super) fn install() {
    // SAFETY: this is how an extension installs its hooks.
    unsafe { NEXT_ACCESS = (&raw mut pg::object_access_hook).replace(Some(on_access)) }
}

/// The session that is logging in is the store's.
pub(super) fn mark_session() {
    // SAFETY: the process is in the array by now, and the server changes both copies of its flags under this lock.
    unsafe {
        let (own, lock) = (pg::MyProc, &raw mut (*pg::MainLWLockArray.add(PROCESS_ARRAY_LOCK)).lock);
        pg::LWLockAcquire(lock, pg::LW_EXCLUSIVE);
        (*own).statusFlags |= GIVES_WAY;
        *(*pg::ProcGlobal).statusFlags.add((*own).pgxactoff as usize) = (*own).statusFlags;
        pg::LWLockRelease(lock);
    }
}

/// `DROP DATABASE WITH (FORCE)` fails unless its user may end every session there. So it is given the store's, once it has been
/// allowed and has locked out new ones. That changes nothing about what those sessions may do.
unsafe extern "C" fn on_access(
    access: pg::ObjectAccessType,
    class: pg::Oid,
    object: pg::Oid,
    part: c_int,
    details: *mut c_void,
) {
    // SAFETY: the arguments are passed on as they came, and the array has that many entries for as long as the server runs.
    unsafe {
        { NEXT_ACCESS }.inspect(|next| next(access, class, object, part, details));
        if (access, class) == (pg::OAT_DROP, pg::DatabaseRelationId) {
            for index in 0..(*pg::ProcGlobal).allProcCount {
                let other = (*pg::ProcGlobal).allProcs.add(index as usize);
                if (*other).databaseId == object && (*other).statusFlags & GIVES_WAY != 0 {
                    (*other).roleId = pg::GetUserId();
                }
            }
        }
    }
}
