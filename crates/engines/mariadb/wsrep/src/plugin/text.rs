//! Makes functions return text.
//!
//! The server takes the result of every loadable function for a binary string, which most drivers hand over as bytes.
//! A function cannot say otherwise. But the parser looks for a built-in function first, so each name is also entered
//! as a built-in one, which stands for `CAST(function(...) AS CHAR CHARACTER SET ascii)`. ASCII is the one character
//! set that the server compares with a column of any collation.
//!
//! The server stores a table's default with that cast, and parses it again at each opening. So each `ALTER TABLE` adds a cast,
//! up to a limit.
//!
//! The entries take effect in two steps. The parser reads its tables without a lock, so they are entered before it
//! first runs. `CREATE FUNCTION` refuses the name of a built-in function, so they get their builder only after the
//! server's `init_file` has run.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::ptr::{from_ref, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, Ordering};

use crate::innodb::generated;
use crate::sys::abi::{Buffer, Opaque};
use crate::sys::layout::{SHARE_PATH, field};
use crate::sys::process::guarded;
use crate::sys::structures::{Builder, Cast, NativeFunction};
use crate::sys::symbols::symbols;
use crate::{Sql, Thread};

const ER_FUNCTION_NOT_DEFINED: u32 = 1128;

/// One would do. But earlier builds have no limit, and members must give a table the same definition during an upgrade.
const MOST_CASTS: usize = 200;

static BUILDER: Builder = Builder { methods: &[build] };
static ENTRIES: OnceLock<Vec<NativeFunction>> = OnceLock::new();

/// The first step.
///
/// # Safety
/// No thread may be parsing SQL.
pub(crate) unsafe fn reserve(names: &[&'static str]) {
    let entry = |name: &&str| NativeFunction {
        name: Buffer { start: name.as_ptr(), length: name.len() },
        builder: AtomicPtr::new(null_mut()),
    };
    let entries = ENTRIES.get_or_init(|| names.iter().map(entry).collect());
    for table in [symbols().native_functions, symbols().native_functions_of_oracle] {
        // SAFETY: nobody reads the table now, and the entries live as long as the process.
        let has_failed = unsafe {
            (symbols().add_native_functions)(table.as_ptr().cast(), entries.as_ptr().cast(), entries.len())
        };
        assert!(!has_failed, "out of memory");
    }
}

/// Makes the provider's [`TEXT_FUNCTIONS`](crate::Provider::TEXT_FUNCTIONS) return text from now on, and tries that out
/// with `call`, which is a call of one of them.
pub fn return_text(sql: &mut Sql, call: &str) -> Result<(), String> {
    for entry in ENTRIES.get().expect("the provider is loaded first") {
        entry.builder.store(from_ref(&BUILDER).cast_mut(), Ordering::Release);
    }
    match sql.cells(&format!("SELECT CHARSET({call})")) {
        Ok(cells) if cells == ["ascii"] => Ok(()),
        answer => Err(format!("{call} does not return text: {answer:?}")),
    }
}

/// Whether the server is parsing the definition of a table that has reached the limit.
fn has_enough_casts() -> bool {
    let Some(share) = generated::share_being_opened() else { return false };
    // SAFETY: a share outlives the opening of its table.
    let path = unsafe { [field::<Buffer>(share, SHARE_PATH).bytes(), b".frm"].concat() };
    let casts = "cast(".repeat(MOST_CASTS) + "synod_";
    let definition = std::fs::read(OsStr::from_bytes(&path)).unwrap_or_default();
    definition.windows(casts.len()).any(|it| it == casts.as_bytes())
}

/// `Create_func::create_func`. It returns the expression, or null after raising an error.
unsafe extern "C" fn build(_: Opaque, thread: Opaque, name: &Buffer, arguments: Opaque) -> Opaque {
    let server = symbols();
    // SAFETY: the parser passes its own thread, and the name and the arguments of a call. The next two calls are those
    // that it makes itself for a loadable function, and the last is the one that it makes for a `CAST`.
    guarded(|| unsafe {
        let function = (server.find_loaded_function)(name.start, name.length, false);
        if function.is_null() {
            let message = format!("Function '{}' is not defined", name.bytes().escape_ascii());
            Thread::new(thread).raise(ER_FUNCTION_NOT_DEFINED, &message);
            return null_mut();
        }
        let builder = server.loaded_function_builder.as_ptr().cast();
        let call = (server.call_loaded_function)(builder, thread, function, arguments);
        if call.is_null() || has_enough_casts() {
            return call;
        }
        let character_set = (server.get_charset_by_name)(c"ascii_general_ci".as_ptr(), 0);
        let cast = Cast { character_set, _length_and_decimals: [0; 2], _are_specified: [false; 2] };
        (server.cast_to_text)(server.type_handler_long_blob.as_ptr().cast(), thread, call, &cast)
    })
}
