//! The connections on which this node sends to its peers.
//!
//! Each peer has two, so that heartbeats and votes never wait behind entries. They are kept dialled.
//! While one is down, messages go on the connection that the peer has opened, if there is one: a
//! node that is far behind may have no address for its leader, or that of a former member with the
//! same number, and it learns the right one only by catching up.
//!
//! A message for a link that is down or full is dropped, since the core sends again what matters.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use synod_client::protocol::Call;
use synod_net::{Connection, Credentials, Receiver, Sender};
use synod_paxos::{Accept, Envelope, Message};
use synod_types::{Entry, MemberId};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::{info, warn};

/// Unsent bytes on a control link, and on a bulk link. The latter is twice what the core keeps in
/// flight, so it is reached only when resends pile up behind a peer that has stopped reading.
const MAX_BACKLOG: [usize; 2] = [256 << 10, 16 << 20];

/// The first pause between dials. It doubles, up to a tenth of the lease period.
const FIRST_PAUSE: Duration = Duration::from_millis(1);

/// The shortest timeout of a link. However short the lease, it leaves TCP time to retransmit twice.
const MIN_USER_TIMEOUT: Duration = Duration::from_millis(700);

/// What comes back from the links.
pub trait Inbox: Clone + 'static {
    /// Reads a peer's messages until the connection ends, and returns why it did.
    async fn receive(&self, from: MemberId, receiver: Receiver) -> synod_net::Error;
    /// Nothing listens at the peer's address.
    fn peer_down(&self, member: MemberId);
}

#[derive(Default)]
pub struct Links {
    peers: BTreeMap<MemberId, Peer>,
}

#[derive(Default)]
struct Peer {
    address: Option<String>,
    /// Control, then bulk.
    lanes: [Rc<Lane>; 2],
    dialers: JoinSet<()>,
}

#[derive(Default)]
struct Lane {
    dialled: RefCell<Weak<Sender>>,
    /// The newest connection that the peer has opened.
    accepted: RefCell<Weak<Sender>>,
    redial: Notify,
}

impl Lane {
    fn sender(&self) -> Option<Rc<Sender>> {
        self.dialled.borrow().upgrade().or_else(|| self.accepted.borrow().upgrade())
    }
}

impl Links {
    /// Keeps links to exactly these addresses, besides those that peers have opened themselves.
    pub fn connect(
        &mut self,
        wanted: &[(MemberId, String)],
        credentials: &Credentials,
        lease: Duration,
        inbox: &impl Inbox,
    ) {
        for (member, _) in wanted {
            self.peers.entry(*member).or_default();
        }
        for (member, peer) in &mut self.peers {
            let address = wanted.iter().find(|(wanted, _)| wanted == member).map(|(_, address)| address);
            if peer.address.as_ref() == address {
                continue;
            }
            // The lanes stay. A peer that has called will not call again while its connection lasts, and
            // that may be the only way to answer it.
            (peer.address, peer.dialers) = (address.cloned(), JoinSet::new());
            for (lane, bulk) in peer.lanes.clone().into_iter().zip([false, true]) {
                lane.dialled.take();
                if let Some(address) = address.cloned() {
                    let credentials = credentials.clone();
                    let dialer = Dialer { credentials, member: *member, address, bulk, lease, lane };
                    peer.dialers.spawn_local(dialer.run(inbox.clone()));
                }
            }
        }
    }

    /// A peer has called. It can be answered on that connection for as long as the caller keeps `sender`.
    pub fn greet(&mut self, member: MemberId, bulk: bool, sender: &Rc<Sender>) {
        let lane = &self.peers.entry(member).or_default().lanes[usize::from(bulk)];
        *lane.accepted.borrow_mut() = Rc::downgrade(sender);
        lane.redial.notify_one();
    }

    /// Adds a message to the next flush. False if it was dropped.
    pub fn queue(&self, to: MemberId, envelope: Envelope) -> bool {
        let bytes = entry_bytes(&envelope.message);
        let lane = usize::from(envelope.message.is_bulk());
        let sender = self.peers.get(&to).and_then(|peer| peer.lanes[lane].sender());
        sender
            .filter(|sender| sender.backlog() < MAX_BACKLOG[lane])
            .map(|sender| sender.queue_sized(envelope, bytes))
            .is_some()
    }

    pub fn flush(&self) {
        for lane in 0..2 {
            let senders = self.peers.values().filter_map(|peer| peer.lanes[lane].sender());
            senders.for_each(|sender| sender.flush());
        }
    }
}

fn entry_bytes(message: &Message) -> usize {
    match message {
        Message::Accept(Accept { slice, .. }) | Message::Fetched { slice, .. } => {
            slice.entries.iter().map(Entry::bytes).sum()
        }
        Message::Ping { padding, .. } => padding.len(),
        _ => 0,
    }
}

struct Dialer {
    credentials: Credentials,
    member: MemberId,
    address: String,
    bulk: bool,
    lease: Duration,
    lane: Rc<Lane>,
}

impl Dialer {
    async fn run(self, inbox: impl Inbox) {
        let Self { member, address, .. } = &self;
        let (call, user_timeout) = (Call::Peer { bulk: self.bulk }, self.lease.max(MIN_USER_TIMEOUT));
        let (mut pause, mut complaint) = (FIRST_PAUSE, None);
        loop {
            let error =
                match synod_net::dial(&self.credentials, address, Some(*member), &call, Some(user_timeout))
                    .await
                {
                    Ok(Connection { receiver, sender, .. }) => {
                        if complaint.take().is_some() {
                            info!("connected to member {member}");
                        }
                        let sender = Rc::new(sender);
                        *self.lane.dialled.borrow_mut() = Rc::downgrade(&sender);
                        pause = FIRST_PAUSE;
                        inbox.receive(*member, receiver).await
                    }
                    Err(error) => error,
                };
            if error.is_nobody_listening() {
                inbox.peer_down(*member);
            }
            // Only the control link logs its failures: one line for an outage, and one more if it is
            // refused.
            let is_refusal = matches!(
                error,
                synod_net::Error::Refused(_)
                    | synod_net::Error::Setup(_)
                    | synod_net::Error::OtherGeneration { .. }
            );
            if !self.bulk && complaint < Some(is_refusal) {
                warn!("no connection to member {member} at {address}: {error}");
                complaint = Some(is_refusal);
            }
            // A call from that peer ends the pause early; either way it is time to dial.
            let _ = timeout(pause, self.lane.redial.notified()).await;
            pause = (pause * 2).min(self.lease / 10);
        }
    }
}
