//! Finds a prepared transaction, through the function behind `pg_prepared_xacts`. A query of that view would take a snapshot.

use std::ffi::{CStr, c_char};
use std::mem::zeroed;

use super::pg;

/// `pg_prepared_xact()`
const LIST: pg::Oid = 1065;

/// The xid of the transaction that was prepared under `name`, or 0. Can raise an error.
///
/// # Safety
/// `name` must be a C string, and a transaction must be open.
pub unsafe fn xid_of(name: *const c_char) -> u32 {
    // SAFETY: this is how the executor calls a function that gives a row at a time. Its first columns are the xid and the name.
    unsafe {
        let (mut function, mut is_null, mut xid) = (zeroed(), false, 0);
        pg::fmgr_info(LIST, &mut function);
        let econtext = pg::CreateStandaloneExprContext();
        let mut set = pg::ReturnSetInfo { type_: pg::T_ReturnSetInfo, econtext, ..zeroed() };
        let set = &raw mut set;
        let mut call =
            pg::FunctionCallInfoBaseData { flinfo: &raw mut function, resultinfo: set.cast(), ..zeroed() };
        loop {
            let row = (*call.flinfo).fn_addr.expect("it is built in")(&mut call);
            if (*set).isDone == pg::ExprEndResult {
                return xid;
            }
            let mut column = |number| pg::GetAttributeByNum(row as _, number, &mut is_null);
            if CStr::from_ptr(pg::text_to_cstring(column(2) as _)) == CStr::from_ptr(name) {
                xid = column(1) as u32;
            }
        }
    }
}
