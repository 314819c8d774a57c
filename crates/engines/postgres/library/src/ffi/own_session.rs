//! Keeps whatever users have stored in the catalogs from bearing on the login of one of Synod's own sessions, and gives those
//! their calls.

use std::ffi::{CStr, c_char, c_int};

use synod_postgres_shared::{STORE_ROLE, own_session};

use super::pg;

unsafe extern "C" {
    /// Version 15 ignores the argument, and alone has the second function.
    fn get_guc_variables(count: *mut c_int) -> *mut *mut pg::config_generic;
    fn GetNumConfigOptions() -> c_int;
}

static mut FLUSHED: *mut c_char = std::ptr::null_mut();

/// Adds a superuser's setting that stands for a function. It is set to the `argument`, and reads as the `answer`.
pub(super) fn define_call(
    name: &'static CStr,
    about: &'static CStr,
    argument: *mut *mut c_char,
    answer: extern "C" fn() -> *const c_char,
) {
    let flags = (pg::GUC_NO_SHOW_ALL | pg::GUC_SUPERUSER_ONLY | pg::GUC_DISALLOW_IN_FILE) as c_int;
    let (name, about, empty) = (name.as_ptr(), about.as_ptr(), c"".as_ptr());
    // SAFETY: the texts and the variable are static, and the library is being preloaded.
    unsafe {
        pg::DefineCustomStringVariable(
            name,
            about,
            std::ptr::null(),
            argument,
            empty,
            pg::PGC_SUSET,
            flags,
            None,
            None,
            Some(answer),
        );
    }
}

/// Adds [`own_session::FLUSH`] to the server's settings.
pub(super) fn install() {
    extern "C" fn on_show() -> *const c_char {
        // SAFETY: the setting is a C string, and is shown within a transaction. Any session may write pages out.
        unsafe {
            if let Some(database) = CStr::from_ptr(FLUSHED).to_str().ok().and_then(|it| it.parse().ok()) {
                pg::FlushDatabaseBuffers(database);
            }
        }
        c"".as_ptr()
    }
    define_call(own_session::FLUSH, c"Writes out a database's changed pages.", &raw mut FLUSHED, on_show);
}

/// The client has proved who it is. The server has yet to open the database, and to apply any of the session's settings.
pub(super) fn after_authentication(port: &pg::Port) {
    // SAFETY: the port's texts are C strings, and the server reads the shared catalogs during a login too.
    unsafe {
        let is = |text: *mut c_char, wanted| !text.is_null() && CStr::from_ptr(text).to_str() == Ok(wanted);
        if (is(port.user_name, STORE_ROLE) || is(port.application_name, own_session::APPLICATION))
            && pg::superuser_arg(pg::get_role_oid(port.user_name, true))
        {
            ignore_stored_settings();
            resolve_alias(port.database_name);
        }
    }
}

/// Has each setting count as chosen by the client, which outranks `ALTER DATABASE` and `ALTER ROLE`.
fn ignore_stored_settings() {
    // SAFETY: the array has that many settings. With both of its sources raised, a setting never goes back to having none,
    // so the server never looks for it in its list of those that have one.
    unsafe {
        let mut count = if const { pg::PG_VERSION_NUM < 160_000 } { GetNumConfigOptions() } else { 0 };
        let settings = get_guc_variables(&mut count);
        for &setting in std::slice::from_raw_parts(settings, count as usize) {
            if (*setting).context >= pg::PGC_SUSET {
                (*setting).source = (*setting).source.max(pg::PGC_S_CLIENT);
                (*setting).reset_source = (*setting).reset_source.max(pg::PGC_S_CLIENT);
            }
        }
        let force = |name: &CStr, value: &CStr| {
            pg::SetConfigOption(name.as_ptr(), value.as_ptr(), pg::PGC_SUSET, pg::PGC_S_OVERRIDE);
        };
        // Text is sent as it is stored, since not all of it can be converted.
        force(c"client_encoding", c"SQL_ASCII");
        if pg::PG_VERSION_NUM >= 170_000 {
            force(c"event_triggers", c"off");
            force(c"transaction_timeout", c"0");
        }
    }
}

/// If `name` is an [alias](own_session::alias_of), writes the database's name over it, and lets this session in.
unsafe fn resolve_alias(name: *mut c_char) {
    // SAFETY: the caller passes a C string, and an alias is as long as the field that is copied. The row is this process's
    // own copy, which the server goes by in a moment. If it has read the row anew by then, the login may fail.
    unsafe {
        let Some(oid) = CStr::from_ptr(name).to_str().ok().and_then(own_session::database_of) else { return };
        let Some(row) = pg::SearchSysCache1(pg::DATABASEOID as c_int, oid as pg::Datum).as_mut() else {
            return;
        };
        let database = row.t_data.byte_add((*row.t_data).t_hoff.into()).cast::<pg::FormData_pg_database>();
        name.copy_from((&raw const (*database).datname).cast(), pg::NAMEDATALEN as usize);
        (*database).datallowconn = true;
        pg::ReleaseSysCache(row);
    }
}

const _: () = assert!(pg::NAMEDATALEN as usize == own_session::NAME_BYTES + 1, "names must have 63 bytes");
