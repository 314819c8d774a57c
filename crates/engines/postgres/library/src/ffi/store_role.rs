//! Refuses the statements that would lock the store out of its server. No member could be rebuilt or backed up then.

use std::ffi::{CStr, c_char};

use synod_postgres_shared::STORE_ROLE;

use super::pg;
use crate::refusal::{Refusal, SqlState};

/// Can raise an error too.
pub(super) unsafe fn check(statement: *mut pg::Node) -> Result<(), Refusal> {
    // SAFETY: the tag says which structure it is. Its texts are C strings, and the options of a role have names.
    let locks_out = unsafe {
        let is_store =
            |name: *const c_char| !name.is_null() && CStr::from_ptr(name).to_str() == Ok(STORE_ROLE);
        match (*statement).type_ {
            pg::T_AlterRoleStmt => {
                let alter = &*statement.cast::<pg::AlterRoleStmt>();
                pg::items::<pg::DefElem>(alter.options).any(|option| {
                    [c"canlogin", c"superuser", c"isreplication"].contains(&CStr::from_ptr((*option).defname))
                        && !pg::defGetBoolean(option)
                }) && is_store(pg::get_rolespec_name(alter.role))
            }
            pg::T_DropRoleStmt => pg::items::<pg::RoleSpec>((*statement.cast::<pg::DropRoleStmt>()).roles)
                .any(|role| is_store((*role).rolename)),
            pg::T_RenameStmt => {
                let rename = &*statement.cast::<pg::RenameStmt>();
                rename.renameType == pg::OBJECT_ROLE && is_store(rename.subname)
            }
            _ => false,
        }
    };
    if !locks_out {
        return Ok(());
    }
    let why = format!(
        "Synod needs the role {STORE_ROLE} as it is, to rebuild and back up members; with PASSWORD NULL nobody can use it over the network"
    );
    Err(Refusal::error(SqlState::NOT_SUPPORTED, why))
}
