//! Notes in a plan that its query names a volatile function of a user's. The planner may inline that, or fold its call away, and the
//! server then tells of no call. The note is a dependency on nothing, so it is copied and cached with the plan.

use std::ffi::{c_char, c_int, c_void};
use std::mem::transmute;

use super::{effects, pg};

/// No cache has this ID.
const MARK: c_int = -1;

static mut NEXT_PLANNER: pg::planner_hook_type = None;

pub(super) fn install() {
    // SAFETY: this is how an extension installs its hooks.
    unsafe { NEXT_PLANNER = (&raw mut pg::planner_hook).replace(Some(on_planning)) }
}

pub(super) unsafe fn names_writer(plan: &pg::PlannedStmt) -> bool {
    // SAFETY: that list holds such items.
    unsafe { pg::items::<pg::PlanInvalItem>(plan.invalItems).any(|item| (*item).cacheId == MARK) }
}

unsafe extern "C" fn on_planning(
    query: *mut pg::Query,
    text: *const c_char,
    options: c_int,
    parameters: pg::ParamListInfo,
) -> *mut pg::PlannedStmt {
    // SAFETY: the arguments are passed on as they came. The item is made in the memory in which the plan was.
    unsafe {
        let is_marked =
            (*query).commandType == pg::CMD_SELECT && has_writer(query.cast(), std::ptr::null_mut());
        let plan = { NEXT_PLANNER }.unwrap_or(pg::standard_planner)(query, text, options, parameters);
        if is_marked {
            let item = pg::palloc0(size_of::<pg::PlanInvalItem>()).cast::<pg::PlanInvalItem>();
            ((*item).type_, (*item).cacheId) = (pg::T_PlanInvalItem, MARK);
            (*plan).invalItems = pg::lappend((*plan).invalItems, item.cast());
        }
        plan
    }
}

// PostgreSQL 15 declares a walker with no parameters, and later versions with these.
#[allow(clippy::missing_transmute_annotations, clippy::useless_transmute)]
unsafe extern "C" fn has_writer(node: *mut pg::Node, context: *mut c_void) -> bool {
    unsafe extern "C" fn is_writer(function: pg::Oid, _: *mut c_void) -> bool {
        // SAFETY: the planner reads the catalogs too.
        unsafe { effects::users_function(function).is_some_and(|it| it.may_write) }
    }
    // SAFETY: the server's own walkers are written so.
    unsafe {
        let walker = transmute(has_writer as unsafe extern "C" fn(_, _) -> _);
        match node.as_ref().map(|node| node.type_) {
            None => false,
            Some(pg::T_Query) => pg::query_tree_walker(node.cast(), walker, context, 0),
            Some(_) => {
                pg::check_functions_in_node(node, Some(is_writer), context)
                    || pg::expression_tree_walker(node, walker, context)
            }
        }
    }
}
