//! Keeps the optimizer from dropping an equality once it has found an index for it.
//!
//! The server rounds the value into the index's key, and then takes each row that it finds there for a match. So `v = 3.4` gives
//! the rows with 3. It keeps the comparison for a column of text, and tells those by asking whether a column is binary. So every
//! column says no to that one question. The index is still used, and no value has to be judged here.
//!
//! All others who ask must get the true answer, since InnoDB's format depends on it. The caller is known by its address.
//!
//! For `x IN (SELECT v ...)`, where `v` may be `NULL`, the server adds the comparison itself and later finds it by its name to drop
//! it. So that condition loses the name.

use std::ops::Range;
use std::sync::OnceLock;

use crate::Sql;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::layout::NAME_WORDS;
use crate::sys::methods::{self, AddKeys};
use crate::sys::process::guarded;
use crate::sys::symbols::{TEST_IF_REF, symbols};
use crate::sys::vtable::{bytes_of, methods_of};
use crate::workarounds::plans::column_classes;

/// The addresses of the server's `test_if_ref`, which decides whether an equality can be dropped.
static ASKER: OnceLock<Range<usize>> = OnceLock::new();
static ADD_CONDITION: Wrapped<AddKeys> = Wrapped::new(methods::ADD_KEYS_OF_CONDITION);

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let (asking, times) = (methods::IS_BINARY.find()?, methods_of("Field_temporal")?);
    let code = bytes_of(TEST_IF_REF)?.as_ptr_range();
    ASKER.set(code.start.addr()..code.end.addr()).map_err(|_| "it is loaded already")?;
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe { ADD_CONDITION.install(&["Item_cond_or", "Item_func_trig_cond"], add_keys) }?;
    // These two methods always say yes.
    let own = [asking.table[asking.place], times[asking.place]];
    let mut classes = column_classes()?.into_iter().filter(|table| own.contains(&table[asking.place]));
    // SAFETY: these are classes of column, and the caller vouches for the threads.
    classes.try_for_each(|table| unsafe { asking.replace(table, is_binary) })
}

/// Tries out that an index matches no rounded value, and that `MAX()` passes over none.
pub fn prove_comparisons(sql: &mut Sql) -> Result<(), String> {
    let mut run = |statement: &str| {
        sql.cells(&statement.replace("$t", "mysql.synod_comparisons")).map_err(|error| error.to_string())
    };
    run("CREATE TEMPORARY TABLE $t (v INT, KEY (v)) ENGINE = InnoDB")?;
    run("INSERT INTO $t VALUES (3), (4)")?;
    let matches = run("SELECT v FROM $t FORCE INDEX (v) WHERE v = 3.4")?;
    let is_listed = run("SELECT 3.4 IN (SELECT v FROM $t FORCE INDEX (v))")?;
    let greatest = run("SELECT MAX(v) FROM $t WHERE v <= 3.6")?;
    run("DROP TEMPORARY TABLE $t")?;
    if !matches.is_empty() || is_listed != ["0"] || greatest != ["3"] {
        return Err("it searches an index otherwise than the releases that Synod knows".into());
    }
    Ok(())
}

/// Stands in for `Field::binary`, and passes its return address on as a second argument.
#[unsafe(naked)]
unsafe extern "C" fn is_binary(column: Opaque) -> bool {
    #[cfg(target_arch = "x86_64")]
    std::arch::naked_asm!("endbr64", "mov rsi, [rsp]", "jmp {}", sym is_binary_for);
    // The first instruction allows an indirect call where branches are checked.
    #[cfg(target_arch = "aarch64")]
    std::arch::naked_asm!("hint 34", "mov x1, x30", "b {}", sym is_binary_for);
}

extern "C" fn is_binary_for(_column: Opaque, caller: usize) -> bool {
    !ASKER.get().is_some_and(|asker| asker.contains(&caller))
}

/// The optimizer looks for indexes that serve a condition.
unsafe extern "C" fn add_keys(
    condition: Opaque,
    join: Opaque,
    keys: Opaque,
    level: Opaque,
    tables: u64,
    later: Opaque,
) {
    /// The server compares only the addresses of these names.
    static OTHER_NAME: &std::ffi::CStr = c"<IN COND>";
    // SAFETY: the words are within the condition, and one is replaced only if it points to the same text. The server's own
    // method gets the server's arguments.
    guarded(|| unsafe {
        let mut words = (0..NAME_WORDS).map(|place| condition.cast::<usize>().add(place));
        if let Some(name) = words.find(|&word| *word == *symbols().name_of_added_condition) {
            name.write(OTHER_NAME.as_ptr().expose_provenance());
        }
        ADD_CONDITION.own(condition)(condition, join, keys, level, tables, later)
    })
}
