//! The descriptions of the server's storage engines, whose function pointers this library replaces.

use std::ffi::c_int;
use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::symbols::symbols;
use crate::sys::vtable::{methods_of, start_of};

/// The error of a storage engine that has no more to say. The client has been told why.
pub(crate) const FAILED: c_int = 168;

const INNODB: c_int = 12;
const PARTITIONS: c_int = 20;

/// InnoDB's description of itself, and a copy from before we changed it.
static INNODB_ENGINE: OnceLock<(AtomicPtr<StorageEngine>, StorageEngine)> = OnceLock::new();

/// The descriptions that are changed as the server starts.
pub(crate) struct Engines {
    pub innodb: &'static mut StorageEngine,
    pub binlog: &'static mut StorageEngine,
    pub partitions: Option<&'static mut StorageEngine>,
}

/// Finds them, and keeps InnoDB's own functions for [`innodb`].
///
/// # Safety
/// The server must have started its engines, and have no other thread that uses them yet.
pub(crate) unsafe fn take() -> Result<Engines, String> {
    // SAFETY: a built-in engine's description lives as long as the process, and the binlog is such an engine too.
    unsafe {
        let engine = (symbols().find_engine)(null_mut(), INNODB);
        let found = engine.as_mut().filter(|it| it.is_laid_out_as_innodb());
        let innodb = found.ok_or("its InnoDB is not that of MariaDB 10.11")?;
        INNODB_ENGINE.set((engine.into(), *innodb)).map_err(|_| "it is loaded already")?;
        Ok(Engines {
            innodb,
            binlog: &mut *symbols().binlog_hton.load(Relaxed).cast(),
            partitions: (symbols().find_engine)(null_mut(), PARTITIONS).as_mut(),
        })
    }
}

/// InnoDB's description of itself, as the server has it.
pub(crate) fn engine() -> *mut StorageEngine {
    INNODB_ENGINE.get().expect("nothing leads here before it is set").0.load(Relaxed)
}

/// The same, with InnoDB's own functions.
pub(crate) fn innodb() -> &'static StorageEngine {
    &INNODB_ENGINE.get().expect("nothing leads here before it is set").1
}

/// The method table of the engine that has this number, as far as all engines share it. Most are not exported.
///
/// # Safety
/// The server must have started its engines, and nothing may stand in for that one yet.
pub(super) unsafe fn methods_of_engine(number: c_int) -> Result<Option<&'static [usize]>, String> {
    // This is more than a `MEM_ROOT` takes. It keeps one handler, which is made only to show its methods.
    let memory: Opaque = vec![0usize; 64].leak().as_mut_ptr().cast();
    // SAFETY: the server makes a handler without a table in the same way.
    unsafe {
        (symbols().init_alloc_root)(0, memory, 4096, 0, 0);
        let engine = (symbols().find_engine)(null_mut(), number);
        let Some(make) = engine.as_ref().and_then(|it| it.open_table) else { return Ok(None) };
        let handler =
            NonNull::new(make(engine, null_mut(), memory)).ok_or("one of its engines cannot open tables")?;
        let methods = start_of(handler.as_ptr());
        Ok(Some(std::slice::from_raw_parts(methods, methods_of("handler")?.len())))
    }
}
