//! Notices a change to the session's role that the server may not have known of as it checked the login.

use std::cell::Cell;
use std::ffi::c_int;

use super::pg;
use super::server::or_raise;
use crate::refusal::{Refusal, SqlState};

thread_local! {
    /// One bit stands for each role, by the hash of its OID. Roles that share a bit cost at most a second login.
    static CHANGED: Cell<u64> = const { Cell::new(0) };
    /// Whether any membership or database has changed.
    static HAVE_RIGHTS_CHANGED: Cell<bool> = const { Cell::new(false) };
    static OWN: Cell<u64> = const { Cell::new(0) };
}

/// The postmaster calls this, so each session hears of every change after its first look at the catalogs.
pub(super) fn watch() {
    // SAFETY: this is how an extension asks for that.
    unsafe {
        pg::CacheRegisterSyscacheCallback(pg::AUTHOID as c_int, Some(on_change), 0);
        for cache in [pg::AUTHMEMROLEMEM, pg::DATABASEOID] {
            pg::CacheRegisterSyscacheCallback(cache as c_int, Some(on_change_of_rights), 0);
        }
    }
}

extern "C" fn on_change_of_rights(_: pg::Datum, _: c_int, _: u32) {
    HAVE_RIGHTS_CHANGED.set(true);
}

/// A hash of 0 stands for all roles.
extern "C" fn on_change(_: pg::Datum, _: c_int, hash: u32) {
    CHANGED.set(CHANGED.get() | if hash == 0 { u64::MAX } else { bit_of(hash) });
}

fn bit_of(hash: u32) -> u64 {
    1 << (hash % u64::BITS)
}

/// The session logs in as the role with this OID. Can raise an error.
pub fn note_own(role: u32) {
    // SAFETY: a login runs in a transaction, where catalogs may be read.
    OWN.set(bit_of(unsafe { pg::GetSysCacheHashValue(pg::AUTHOID as c_int, role as pg::Datum, 0, 0, 0) }));
}

/// Ends the session if that role has changed since, or any right has, unless the login `was_fresh`. Only the first call does anything.
pub fn refuse_stale_login(was_fresh: bool) {
    let own = OWN.take();
    if own != 0 {
        // SAFETY: the server makes the same call before each transaction.
        unsafe { pg::AcceptInvalidationMessages() };
        if CHANGED.get() & own != 0 || (HAVE_RIGHTS_CHANGED.get() && !was_fresh) {
            let why = "this role may have changed during the login; try again";
            or_raise(Err(Refusal::fatal(SqlState::CANNOT_CONNECT_NOW, why)))
        }
    }
}
