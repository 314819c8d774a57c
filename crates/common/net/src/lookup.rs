//! Looks names up, so that a slow or dead name server delays only the first call to each.
//!
//! Every call asks anew, so a member that moves is followed. But it waits only a moment if there is an earlier answer, and
//! the lookup goes on for the next call. Each name has one lookup under way at most, since each takes a thread.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A lookup that is older than this is not waited for, if there is an earlier answer.
const PROMPT: Duration = Duration::from_millis(50);

static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// The last good answer.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// When the lookup began that is under way.
    asked_at: Option<Instant>,
}

/// The addresses of `host:port`. If the lookup is slow or fails, they are those that it had last.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => look_up_by(address, |address| Ok(address.to_socket_addrs()?.collect())).await,
    }
}

/// Whether calls to `address` are waiting for its first lookup.
pub fn awaits_lookup(address: &str) -> bool {
    NAMES.lock().get(address).is_some_and(|name| {
        let name = name.borrow();
        name.asked_at.is_some() && name.addresses.is_empty()
    })
}

/// Whether `address` has been asked for, and no lookup has found it yet.
pub fn is_unresolved(address: &str) -> bool {
    NAMES.lock().get(address).is_some_and(|name| name.borrow().addresses.is_empty())
}

async fn look_up_by(
    address: &str,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let name = NAMES.lock().entry(address.into()).or_default().clone();
    let is_first = name.send_if_modified(|name| {
        let is_first = name.asked_at.is_none();
        name.asked_at.get_or_insert_with(Instant::now);
        is_first
    });
    if is_first {
        let (asked, address) = (name.clone(), address.to_string());
        let thread = std::thread::Builder::new().name("lookup".into());
        if let Err(error) = thread.spawn(move || finish(&asked, ask(&address))) {
            finish(&name, Err(error));
        }
    }
    let mut name = name.subscribe();
    let (asked_at, is_known) = {
        let name = name.borrow();
        (name.asked_at, !name.addresses.is_empty())
    };
    let answered = async { drop(name.wait_for(|name| name.asked_at != asked_at).await) };
    match asked_at {
        Some(asked_at) if is_known => timeout_at(asked_at + PROMPT, answered).await.unwrap_or_default(),
        Some(_) => answered.await,
        None => drop(answered),
    }
    let name = name.borrow();
    match name.addresses.is_empty() {
        true => Err(io::Error::other(name.last_error.clone())),
        false => Ok(name.addresses.clone()),
    }
}

fn finish(name: &watch::Sender<Name>, answer: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        name.asked_at = None;
        match answer {
            Ok(addresses) => name.addresses = addresses,
            Err(error) => name.last_error = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_last_answer_serves_while_the_name_server_fails_and_a_move_is_still_followed() {
        const NAME: &str = "member.test:1";
        let [old, new] = ["127.0.0.1:1", "127.0.0.2:1"].map(|it| it.parse::<SocketAddr>().unwrap());
        let fail = |_: &str| Err(io::Error::other("no answer"));
        assert_eq!(look_up_by(NAME, fail).await.unwrap_err().to_string(), "no answer");
        assert_eq!(look_up_by(NAME, move |_| Ok(vec![old])).await.unwrap(), [old]);

        let (answer, awaited) = std::sync::mpsc::channel();
        assert_eq!(look_up_by(NAME, move |_| Ok(awaited.recv().unwrap())).await.unwrap(), [old]);
        answer.send(vec![new]).unwrap();
        while look_up_by(NAME, fail).await.unwrap() != [new] {
            tokio::task::yield_now().await;
        }
    }
}
