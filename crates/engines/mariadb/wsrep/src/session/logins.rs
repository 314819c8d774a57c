//! Lets the provider hold or refuse a login before its client has any answer. An audit plugin hears of one only afterwards.
//!
//! Every login begins in `mysql_native_password`, which sends the greeting. So this module stands in for its one function.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{CStr, c_int};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use crate::Thread;
use crate::server::provider::calls;
use crate::sys::abi::{Opaque, Plugin};
use crate::sys::process::guarded;
use crate::sys::structures::{Authenticate, LoginMethod};
use crate::sys::symbols::{address, symbols};

const RIGHT: c_int = -1;
const FAILED: c_int = 0;
/// It got no password to check: the client has gone, or its account has another method.
const NO_PASSWORD: c_int = 2;

const LOGIN_REQUESTS: [c_int; 2] = [11, 17];
const LONGEST_LOGIN: Duration = Duration::from_secs(10);

static OWN: OnceLock<Authenticate> = OnceLock::new();
/// When each login that is under way began, and its socket.
static PENDING: Mutex<BTreeMap<u64, (Instant, c_int)>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// The thread's last connection, and when that began to log in.
    static BEGAN: Cell<Option<(u64, Instant)>> = const { Cell::new(None) };
}

fn pending() -> MutexGuard<'static, BTreeMap<u64, (Instant, c_int)>> {
    PENDING.lock().expect("a panic ends the process")
}

/// # Safety
/// The server must not take connections yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let plugins = address("builtin_maria_mysql_password_plugin")?.cast::<Plugin>();
    // SAFETY: that is a list of plugins for logins, whose descriptions are writable and begin as `LoginMethod` says.
    unsafe {
        let method = &mut *(*plugins).description.cast::<LoginMethod>().cast_mut();
        if CStr::from_ptr(method.name) != c"mysql_native_password" {
            return Err("it checks passwords otherwise than MariaDB 10.11".into());
        }
        OWN.set(std::mem::replace(&mut method.authenticate, authenticate))
            .map_err(|_| "it is loaded already".into())
    }
}

unsafe extern "C" fn authenticate(channel: Opaque, account: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: the server's own function gets the server's arguments.
        let own = || unsafe { OWN.get().expect("nothing leads here before it is set")(channel, account) };
        let thread = Thread::current();
        let Some(network) = thread.network().filter(|_| thread.is_remote()) else { return own() };
        pending().insert(thread.connection(), (Instant::now(), network.socket));
        if thread.login_began().is_none()
            && let flags @ 1.. = (calls().greet)(&thread)
        {
            // SAFETY: that is the session's `Vio`.
            unsafe { crate::session::answers::greet_with(network.transport, flags) };
        }
        // A login may come here again with another method, after the server has looked its account up.
        if thread.login_began().is_none_or(|it| it.elapsed() > LONGEST_LOGIN) {
            BEGAN.set(Some((thread.connection(), Instant::now())));
        }
        let result = own();
        let is_refused = result != NO_PASSWORD && (calls().check_login)(&thread, result == RIGHT).is_err();
        pending().remove(&thread.connection());
        if is_refused { FAILED } else { result }
    })
}

/// Hangs up on the logins that have taken longer than `limit` allows. That is told how many are under way.
pub fn end_slow_logins(limit: impl FnOnce(usize) -> Duration) {
    let pending = pending();
    let limit = limit(pending.len());
    for (_, socket) in pending.values().filter(|(began, _)| began.elapsed() >= limit) {
        // SAFETY: this only ends a connection. A socket is open while it is listed, unless a `KILL` has just closed it.
        unsafe { libc::shutdown(*socket, libc::SHUT_RDWR) };
    }
}

impl Thread {
    /// Whether its client is logging in, or changing its user.
    pub fn is_logging_in(&self) -> bool {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        LOGIN_REQUESTS.contains(&unsafe { (symbols().thd_current_command)(self.0) })
    }

    /// When its login began. If its client is changing its user, that may be an earlier login's time.
    pub fn login_began(&self) -> Option<Instant> {
        BEGAN.get().filter(|(connection, _)| *connection == self.connection()).map(|(_, began)| began)
    }

    /// The address of its client, which is empty on the socket file.
    pub fn address(&self) -> String {
        // SAFETY: the server gives null, or a C string that belongs to this thread.
        unsafe {
            let text = (symbols().thd_client_ip)(self.0);
            if text.is_null() { String::new() } else { CStr::from_ptr(text).to_string_lossy().into() }
        }
    }

    /// Whether its client has closed the connection.
    pub fn has_lost_client(&self) -> bool {
        self.network().is_some_and(|network| {
            let mut socket = libc::pollfd { fd: network.socket, events: libc::POLLRDHUP, revents: 0 };
            // SAFETY: the kernel gets one entry, and does not wait.
            unsafe { libc::poll(&mut socket, 1, 0) > 0 }
        })
    }
}
