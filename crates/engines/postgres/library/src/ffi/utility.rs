//! Keeps statements from making what a restart or a change of primary would lose.
//!
//! Every stop is a crash, so only WAL that can be replayed twice keeps anything. A statement that has such an equivalent is
//! run as that, with a notice. Any other is refused.

use std::ffi::{CStr, c_char, c_int, c_void};

use super::pg;
use super::server::{notice, or_raise};
use crate::planted;
use crate::refusal::{Refusal, SqlState};

const UNLOGGED: c_char = pg::RELPERSISTENCE_UNLOGGED as c_char;
const MADE_LOGGED: &CStr =
    c"UNLOGGED is ignored, since a Synod cluster would lose the contents at each change of primary";

static mut NEXT_ACCESS: pg::object_access_hook_type = None;

pub(super) fn install() {
    // SAFETY: this is how an extension installs its hooks.
    unsafe { NEXT_ACCESS = (&raw mut pg::object_access_hook).replace(Some(on_access)) }
}

/// The statement that is to run in the place of `plan`. Can raise an error.
pub(super) unsafe fn made_lasting(plan: *mut pg::PlannedStmt) -> *mut pg::PlannedStmt {
    // SAFETY: the plan has a statement, whose tag says which structure it is. A plan may be cached, so only a copy is changed.
    unsafe {
        match (*(*plan).utilityStmt).type_ {
            pg::T_AlterSystemStmt => {
                or_raise(check_alter_system(&*(*(*plan).utilityStmt.cast::<pg::AlterSystemStmt>()).setstmt));
                plan
            }
            pg::T_CreateStmt
            | pg::T_CreateTableAsStmt
            | pg::T_CreateSeqStmt
            | pg::T_AlterTableStmt
            | pg::T_ExplainStmt
            | pg::T_CreatedbStmt => {
                let copy = pg::copyObjectImpl(plan.cast()).cast::<pg::PlannedStmt>();
                rewrite((*copy).utilityStmt);
                copy
            }
            _ => plan,
        }
    }
}

/// It writes a file of one member, and no WAL. A reset can only make the members more alike.
fn check_alter_system(setting: &pg::VariableSetStmt) -> Result<(), Refusal> {
    let is_reset = matches!(setting.kind, pg::VAR_RESET | pg::VAR_RESET_ALL | pg::VAR_SET_DEFAULT);
    let why = "ALTER SYSTEM would change only one member of a Synod cluster; use ALTER DATABASE, ALTER ROLE, \
               or each member's `postgres.options_file`";
    is_reset.then_some(()).ok_or_else(|| Refusal::error(SqlState::NOT_SUPPORTED, why))
}

/// The parts of `CREATE SCHEMA`, of functions and of extensions each come by themselves, and `SELECT INTO` as `CREATE TABLE AS`.
unsafe fn rewrite(node: *mut pg::Node) {
    // SAFETY: as above. What `EXPLAIN` explains has been analysed by now, and so is a query.
    unsafe {
        match node.as_ref().map(|node| node.type_) {
            Some(pg::T_CreateStmt) => make_logged(&mut *(*node.cast::<pg::CreateStmt>()).relation),
            Some(pg::T_CreateSeqStmt) => make_logged(&mut *(*node.cast::<pg::CreateSeqStmt>()).sequence),
            Some(pg::T_CreateTableAsStmt) => {
                make_logged(&mut *(*(*node.cast::<pg::CreateTableAsStmt>()).into).rel);
            }
            Some(pg::T_ExplainStmt) => {
                rewrite((*(*node.cast::<pg::ExplainStmt>()).query.cast::<pg::Query>()).utilityStmt);
            }
            Some(pg::T_AlterTableStmt) => {
                for command in pg::items::<pg::AlterTableCmd>((*node.cast::<pg::AlterTableStmt>()).cmds) {
                    if (*command).subtype == pg::AT_SetUnLogged {
                        (*command).subtype = pg::AT_SetLogged;
                        notice(MADE_LOGGED);
                    }
                }
            }
            Some(pg::T_CreatedbStmt) if !planted::is_on("file-copy") => {
                for option in pg::items::<pg::DefElem>((*node.cast::<pg::CreatedbStmt>()).options) {
                    if CStr::from_ptr((*option).defname) == c"strategy"
                        && !(*option).arg.is_null()
                        && CStr::from_ptr(pg::defGetString(option))
                            .to_bytes()
                            .eq_ignore_ascii_case(b"file_copy")
                    {
                        (*option).arg = pg::makeString(c"wal_log".as_ptr().cast_mut()).cast();
                        notice(
                            c"the strategy is WAL_LOG, since a Synod cluster cannot replay FILE_COPY safely",
                        );
                    }
                }
            }
            _ => {}
        }
    }
}

fn make_logged(relation: &mut pg::RangeVar) {
    if relation.relpersistence == UNLOGGED {
        relation.relpersistence = pg::RELPERSISTENCE_PERMANENT as c_char;
        notice(MADE_LOGGED);
    }
}

/// Refuses an unlogged table that is made without a statement of its own, as by `EXPLAIN ANALYZE EXECUTE`. One that exists
/// already may still be rewritten and indexed.
unsafe extern "C" fn on_access(
    access: pg::ObjectAccessType,
    class: pg::Oid,
    object: pg::Oid,
    part: c_int,
    details: *mut c_void,
) {
    // SAFETY: the arguments are passed on as they came. A new relation is in the cache, and this event has those details.
    unsafe {
        { NEXT_ACCESS }.inspect(|next| next(access, class, object, part, details));
        if (access, class, part) == (pg::OAT_POST_CREATE, pg::RelationRelationId, 0)
            && !(*details.cast::<pg::ObjectAccessPostCreate>()).is_internal
            && let Some(relation) = pg::RelationIdGetRelation(object).as_mut()
        {
            let (kind, persistence) = ((*relation.rd_rel).relkind as u8, (*relation.rd_rel).relpersistence);
            pg::RelationClose(relation);
            if persistence == UNLOGGED && matches!(kind, pg::RELKIND_RELATION | pg::RELKIND_SEQUENCE) {
                let why = "a Synod cluster would empty an unlogged table at each change of primary; leave UNLOGGED out";
                or_raise(Err(Refusal::error(SqlState::NOT_SUPPORTED, why)))
            }
        }
    }
}
