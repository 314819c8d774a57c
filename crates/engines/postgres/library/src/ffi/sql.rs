//! The C entry points of the SQL functions. The store's `founding` declares them, all as `STRICT`.

use std::cell::Cell;
use std::ffi::CStr;
use std::fmt::Display;
use std::io::Write;

use synod_types::Position;

use super::pg;
use super::server::or_raise;
use crate::session::functions;

thread_local! {
    static RUNNING_CALL: Cell<*mut pg::Node> = const { Cell::new(std::ptr::null_mut()) };
}

/// The expression in a plan that has called the function which is running, if any has.
pub(super) fn running_call() -> *mut pg::Node {
    RUNNING_CALL.get()
}

/// Exports a function, and the record by which the server learns its calling convention.
macro_rules! export {
    ($name:ident, $info:ident, |$call:pat_param| $body:expr) => {
        #[unsafe(no_mangle)]
        extern "C" fn $info() -> &'static pg::Pg_finfo_record {
            &pg::Pg_finfo_record { api_version: 1 }
        }

        #[unsafe(no_mangle)]
        extern "C" fn $name(arguments: Arguments) -> pg::Datum {
            RUNNING_CALL.set(arguments.expression());
            let $call = arguments;
            $body
        }
    };
}

export!(synod_role, pg_finfo_synod_role, |_| text(or_raise(functions::role())));
export!(synod_txn_id, pg_finfo_synod_txn_id, |_| text(or_raise(functions::txn_id())));
export!(synod_txn_status, pg_finfo_synod_txn_status, |call| text(or_raise(functions::txn_status(
    call.text(0)
))));
export!(synod_last_commit, pg_finfo_synod_last_commit, |_| bigint(or_raise(functions::last_commit())));
export!(synod_position, pg_finfo_synod_position, |_| bigint(or_raise(functions::position())));
export!(synod_wait, pg_finfo_synod_wait, |call| {
    bigint(or_raise(functions::wait(call.get(0) as i64, call.get(1) as i64)))
});

/// Only the server makes one.
#[repr(transparent)]
struct Arguments(pg::FunctionCallInfo);

impl Arguments {
    fn expression(&self) -> *mut pg::Node {
        // SAFETY: a function that is called through the catalog always gets its lookup information.
        unsafe { (*(*self.0).flinfo).fn_expr }
    }

    fn get(&self, index: usize) -> pg::Datum {
        // SAFETY: the server passes as many arguments as it says.
        unsafe { (*self.0).args.as_slice((*self.0).nargs as usize)[index].value }
    }

    fn text(&self, index: usize) -> &[u8] {
        // SAFETY: the argument is declared as `text`, and is not null. The server frees the copy after the call.
        unsafe { CStr::from_ptr(pg::text_to_cstring(self.get(index) as _)).to_bytes() }
    }
}

fn text(value: impl Display) -> pg::Datum {
    let mut bytes = std::io::Cursor::new([0; 64]);
    write!(bytes, "{value}").expect("roles, IDs and outcomes are short");
    // SAFETY: the pointer comes with its length, and the server copies the bytes.
    unsafe {
        pg::cstring_to_text_with_len(bytes.get_ref().as_ptr().cast(), bytes.position() as _) as pg::Datum
    }
}

fn bigint(position: Position) -> pg::Datum {
    position.0 as pg::Datum
}
