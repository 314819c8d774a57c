//! Takes the place of three functions of the C library, so that a power cut leaves the data directory as a kill would.
//!
//! The server recovers from a kill with InnoDB's redo log and its own log of schema changes. Both take it for granted
//! that each rename and removal of a file has happened before the next is logged, but the server never syncs a folder
//! for that. After a power cut the logs could be several steps ahead of the folders, and InnoDB would then refuse to
//! start, or lose a table. The server also acts on some entries of the second log before it has synced them.
//!
//! The server calls these only if the library is in `LD_PRELOAD`.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null;

use libc::AT_FDCWD;
use synod_segments::reclaim;

use crate::files::{next, pages, unread};
use crate::innodb::replaced;
use crate::server::provider::has_provider;
use crate::sys::abi::Opaque;
use crate::sys::process::{exit, guarded};
use crate::sys::symbols::{PREPARE_SHUTDOWN, address};

const SCHEMA_CHANGE_LOG: &CStr = c"./ddl_recovery.log";

/// A table's file of this size is freed in the background.
const LARGE_BYTES: u64 = 64 << 20;

/// Checks that the library was loaded ahead of the C library. The system ignores `LD_PRELOAD` for a privileged program.
pub fn prove_preloading() -> Result<(), String> {
    // SAFETY: these only look a name up. They search what was loaded with the program, and not what it has opened since.
    let found = unsafe { libc::dlsym(libc::dlopen(null(), libc::RTLD_NOW), c"wsrep_loader".as_ptr()) };
    if found.is_null() {
        return Err("it has ignored LD_PRELOAD; use a mariadbd that has no file capabilities".into());
    }
    Ok(())
}

/// The original takes `mode` as an optional argument, which Linux passes like any other.
#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are those of the original.
    unsafe {
        let name = if path.is_null() { c"" } else { CStr::from_ptr(path) };
        let flags = if name == SCHEMA_CHANGE_LOG { flags | libc::O_DSYNC } else { flags };
        crate::schema::definition::before_open(name.to_bytes());
        if flags & libc::O_CREAT != 0 && !crate::schema::definition::may_create(name.to_bytes()) {
            *libc::__errno_location() = libc::ECANCELED;
            return -1;
        }
        let file = crate::files::room::noted(libc::openat64(AT_FDCWD, path, flags, mode));
        if file >= 0 {
            crate::files::fence::note_open(name, flags, file);
            pages::note_open(name, flags, file);
        } else if flags & libc::O_CREAT == 0 && unread::may_exist() {
            unread::note_failure(name.to_bytes());
        }
        if file >= 0 && flags & libc::O_TMPFILE == libc::O_TMPFILE {
            crate::schema::row_log::note_temporary_file(file);
        }
        file
    }
}

/// The server takes any failure to look up a table's triggers to mean that it has none. This has it go on to read them, and
/// fail the opening of the table if it cannot.
#[unsafe(no_mangle)]
unsafe extern "C" fn access(path: *const c_char, mode: c_int) -> c_int {
    // SAFETY: the arguments are those of the original, which has read the path unless it says otherwise.
    unsafe {
        let result = libc::faccessat(AT_FDCWD, path, mode, 0);
        if result == 0 || !unread::may_exist() {
            return result;
        }
        let name = CStr::from_ptr(path).to_bytes();
        unread::note_failure(name);
        if name.ends_with(b".TRG") { 0 } else { result }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: the arguments are those of the original, and it succeeds only if they are C strings.
    unsafe {
        let result = next::RENAME(from, to);
        if result == 0 {
            if has_provider() {
                guarded(|| replaced::note_file(CStr::from_ptr(to)));
            }
            let [source, target] = [from, to].map(|path| folder_of(CStr::from_ptr(path)));
            sync(target);
            if source != target {
                sync(source);
            }
        }
        result
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    // SAFETY: as for `rename`.
    unsafe {
        if !path.is_null() && CStr::from_ptr(path) == SCHEMA_CHANGE_LOG {
            stop_the_purge();
        }
        if !path.is_null() {
            pages::forget(CStr::from_ptr(path));
        }
        let large = if path.is_null() { None } else { hold_if_large(CStr::from_ptr(path)) };
        let result = libc::unlinkat(AT_FDCWD, path, 0);
        if result == 0 {
            sync(folder_of(CStr::from_ptr(path)));
            large.into_iter().for_each(reclaim::free_when_closed);
        }
        result
    }
}

/// Whoever closes a deleted file last waits until its blocks are free. For a table's file that would be the schema change, and
/// with it all writes and any failover.
fn hold_if_large(path: &CStr) -> Option<File> {
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    let is_large = || path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() >= LARGE_BYTES);
    let is_held = path.extension().is_some_and(|it| it == "ibd") && is_large();
    is_held.then(|| File::options().write(true).open(path).ok()).flatten()
}

/// The server removes its log of schema changes as it begins to free its own parts. Only a server that has served stops InnoDB's
/// purge before that. In any other run, a purge that needs a table with a virtual key would try for ever to open it.
fn stop_the_purge() {
    // Another program has no such function.
    if let Ok(stop) = address(PREPARE_SHUTDOWN) {
        // SAFETY: it takes and gives nothing, and InnoDB heeds only the first call.
        unsafe { std::mem::transmute::<Opaque, unsafe extern "C" fn()>(stop)() }
    }
}

fn folder_of(path: &CStr) -> &Path {
    Path::new(OsStr::from_bytes(path.to_bytes())).parent().unwrap_or(Path::new(""))
}

/// The server names the files of tables from `.`, which is its data directory. Temporary files have absolute paths, and
/// queries must not wait for the disk because of those.
fn sync(folder: &Path) {
    if !folder.starts_with(".") {
        return;
    }
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        // The name has changed, so the server can be told neither that the call has failed nor that it has succeeded.
        Err(error) if error.kind() != ErrorKind::NotFound => {
            eprintln!("error: cannot sync {} in the data directory: {error}", folder.display());
            exit(1)
        }
        // A `DROP DATABASE` may have removed the folder meanwhile.
        _ => {}
    }
}
