//! Carries many numbered questions at once over one connection, which is dialled when it is first needed. If
//! the connection ends, every open question fails, and the next question dials again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use synod_net::{Connection, Receiver, Sender};
use tokio::sync::oneshot;

use crate::Error;
use crate::client::Endpoint;
use crate::protocol::{Answer, Call, Question, Refusal};

/// A log node always reads questions, so one left unacknowledged this long means a dead link.
const USER_TIMEOUT: Duration = Duration::from_secs(1);

type Reply = Result<Answer, Refusal>;

#[derive(Default)]
pub(crate) struct Queries(tokio::sync::Mutex<Option<Arc<QueryConnection>>>);

struct QueryConnection {
    sender: Sender,
    open: Arc<Mutex<OpenQuestions>>,
}

/// The questions that have not been answered yet. Each has a caller waiting for it, so there are never more
/// than there are callers.
#[derive(Default)]
struct OpenQuestions {
    asked: u64,
    waiting: HashMap<u64, oneshot::Sender<Reply>>,
    ended: Option<Error>,
}

impl Queries {
    pub async fn ask(&self, endpoint: &Endpoint, question: &Question) -> Result<Answer, Error> {
        let connection = self.connection(endpoint).await?;
        connection.sender.drain_to(0).await?;
        let (reply, replied) = oneshot::channel();
        let number = connection.open.lock().register(reply)?;
        let _waiting = Waiting { open: &connection.open, number };
        connection.sender.post(&(number, question));
        match replied.await {
            Ok(reply) => reply.map_err(Error::from),
            Err(_) => Err(connection.open.lock().ended.clone().unwrap_or_else(Error::unexpected_answer)),
        }
    }

    async fn connection(&self, endpoint: &Endpoint) -> Result<Arc<QueryConnection>, Error> {
        let mut current = self.0.lock().await;
        if let Some(connection) = current.as_ref().filter(|connection| connection.open.lock().ended.is_none())
        {
            return Ok(connection.clone());
        }
        let Connection { receiver, sender, .. } = endpoint.dial(Call::Ask, Some(USER_TIMEOUT)).await?;
        let open = Arc::<Mutex<OpenQuestions>>::default();
        tokio::spawn(hand_out_replies(receiver, open.clone()));
        Ok(current.insert(Arc::new(QueryConnection { sender, open })).clone())
    }
}

impl OpenQuestions {
    fn register(&mut self, reply: oneshot::Sender<Reply>) -> Result<u64, Error> {
        if let Some(error) = &self.ended {
            return Err(error.clone());
        }
        self.asked += 1;
        self.waiting.insert(self.asked, reply);
        Ok(self.asked)
    }
}

/// Forgets a question whose caller has given up.
struct Waiting<'a> {
    open: &'a Mutex<OpenQuestions>,
    number: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.open.lock().waiting.remove(&self.number);
    }
}

async fn hand_out_replies(mut receiver: Receiver, open: Arc<Mutex<OpenQuestions>>) {
    let error = loop {
        match receiver.recv::<(u64, Reply)>().await {
            Ok((number, reply)) => drop(open.lock().waiting.remove(&number).map(|caller| caller.send(reply))),
            Err(error) => break error,
        }
    };
    let mut open = open.lock();
    open.ended = Some(error.into());
    open.waiting.clear();
}
