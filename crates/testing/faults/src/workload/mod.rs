//! The clients whose record the checker judges. They know nothing of the faults, so anybody may inject those.

mod binlog;
mod bystander;
mod comparison;
mod reader;
mod resolver;
pub mod schema;
pub mod session;
mod tail;
mod writer;

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use synod_cluster::command::{Output, finish};
use synod_cluster::target::Target;
use synod_cluster::{MEMBER_NUMBERS, wait_until};

use self::session::{Failure, Session};
use self::writer::{Manner, Route};
use crate::dialect::{self, Behaviour, Dialect};
use crate::history::{Answer, Member, Opinion, Position, Transaction};
use crate::promise::Promise;
use crate::recorder::Recorder;

/// How long a healed cluster gets to take a write. Generous, because this asks whether it does, not how soon.
pub const WRITE_PATIENCE: Duration = Duration::from_secs(30);
/// How long a healed cluster gets to bring every member back, rebuilds included.
pub const HEALTH_PATIENCE: Duration = Duration::from_secs(90);
/// How long one try of a switchover or a member change may take.
pub const COMMAND_PATIENCE: Duration = Duration::from_secs(60);

/// A scenario asks about 70,000 IDs, which would keep one session busy for half a minute.
const LOOKUPS_PER_SESSION: usize = 4000;

/// Which clients run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    /// Every kind.
    Full,
    /// Every kind, and one that makes the log grow fast.
    Heavy,
    /// Writers that measure gaps, and nobody to copy the logs. For long runs at the peak rate.
    Probes,
}

/// What the clients of a run share.
pub struct Context {
    /// The cluster.
    pub target: Arc<Target>,
    /// The record.
    pub recorder: Arc<Recorder>,
    questions: Mutex<resolver::Questions>,
    stopped: AtomicBool,
    /// Where the copying of logs may stop; 0 abandons it.
    last_position: AtomicU64,
}

impl Context {
    /// For a workload that has not started.
    pub fn new(target: Arc<Target>, recorder: Arc<Recorder>) -> Context {
        let last_position = AtomicU64::new(Position::MAX);
        Context {
            target,
            recorder,
            questions: Mutex::default(),
            stopped: AtomicBool::new(false),
            last_position,
        }
    }

    /// How to talk to the cluster's engine.
    pub fn dialect(&self) -> &'static dyn Dialect {
        dialect::of(self.target.engine)
    }

    /// What to expect of that engine.
    pub fn behaviour(&self) -> Behaviour {
        self.dialect().behaviour()
    }

    /// Records a transaction, and has its outcome looked up.
    pub fn finished(&self, transaction: Transaction) {
        if let Some(id) = transaction.id.clone() {
            match transaction.answer {
                Answer::Unknown | Answer::Doomed => self.questions.lock().unknown.push(id),
                Answer::Refused(session::NOT_PRIMARY) => self.questions.lock().known.push(id),
                Answer::Committed(_) if transaction.mark.is_multiple_of(64) => {
                    self.questions.lock().known.push(id)
                }
                _ => {}
            }
        }
        self.recorder.transaction(transaction);
    }

    /// Requires every member to give a final answer for each of these IDs.
    pub fn settle(&self, ids: &[String]) {
        std::thread::scope(|scope| {
            for ids in ids.chunks(LOOKUPS_PER_SESSION) {
                let settle = move |member| {
                    self.recorder.observe(Promise::Outcomes, resolver::settle(self, member, ids))
                };
                scope.spawn(move || self.on_each_member(settle));
            }
        });
    }

    /// Requires a healed cluster to take a write.
    pub fn demand_write(&self) -> bool {
        let wrote = self.recorder.await_write(WRITE_PATIENCE);
        self.recorder.require(Promise::Recovers, wrote, || {
            format!("no write was acknowledged in {WRITE_PATIENCE:?}: {:?}", self.target.status())
        })
    }

    /// Requires a healed cluster to take a write, and every member to catch up with it and have its vote.
    pub fn demand_health(&self) -> bool {
        self.demand_write() && {
            let health = self.target.await_health(self.recorder.highest_acknowledged(), HEALTH_PATIENCE);
            self.recorder.observe(Promise::Recovers, health)
        }
    }

    /// Repeats a command until it succeeds, or until the list of members shows that an earlier try did.
    pub fn change_members(&self, command: &mut Command, done: impl Fn(&[Member]) -> bool) -> bool {
        let mut last = Ok(String::new());
        let changed = wait_until(HEALTH_PATIENCE, Duration::from_millis(500), || {
            last = finish(command, COMMAND_PATIENCE).and_then(Output::into_result);
            let listed = || self.target.status().ok().filter(|status| status.primary.is_some());
            last.is_ok()
                || listed().is_some_and(|status| done(&Vec::from_iter(status.members.iter().map(|m| m.id))))
        });
        self.recorder.require(Promise::Recovers, changed, || format!("{command:?}: {last:?}"))
    }

    fn running(&self) -> bool {
        !self.stopped.load(Relaxed)
    }

    /// Sleeps for up to `longest`, and says whether to go on.
    fn pause(&self, longest: Duration, rng: &mut StdRng) -> bool {
        std::thread::sleep(longest.mul_f64(rng.random()));
        self.running()
    }

    fn in_flight(&self, id: &str) {
        self.questions.lock().in_flight = Some(id.into());
    }

    fn met(&self, failure: &Failure) {
        if failure.code().is_some() {
            self.recorder.count_error(failure.is_documented(), || failure.to_string());
        }
    }

    /// Notes a failure, and readies the session for another transaction if it is worth keeping.
    fn survives(&self, failure: &Failure, session: &mut Session) -> bool {
        self.met(failure);
        failure.spares_session() && session.query("ROLLBACK").is_ok()
    }

    fn on_each_member<T: Send>(&self, work: impl Fn(Member) -> T + Sync) {
        std::thread::scope(|scope| {
            for member in self.target.member_list() {
                let work = &work;
                scope.spawn(move || work(member));
            }
        });
    }

    /// Waits until `member` is one, and says whether the workload still runs.
    fn await_member(&self, member: Member) -> bool {
        while self.running() && !self.target.members.read().contains_key(&member) {
            std::thread::sleep(Duration::from_millis(50));
        }
        self.running()
    }
}

/// Runs the clients while `disturb` does its work, then requires the cluster to recover and collects the final
/// evidence. `disturb` must leave no fault in place.
pub fn record<T>(context: &Context, mix: Mix, seed: u64, disturb: impl FnOnce() -> Result<T>) -> Result<T> {
    context.recorder.history().without_logs = mix == Mix::Probes;
    context.recorder.history().logs_lack_rows = !context.behaviour().logs_rows;
    context.recorder.history().commits_overtake = !context.behaviour().shows_commits_in_order;
    schema::create(context)?;
    let first = context.recorder.history().start + 1;
    context
        .target
        .await_health(context.recorder.highest_acknowledged(), HEALTH_PATIENCE)
        .map_err(anyhow::Error::msg)?;
    let binlog = context.target.status()?.binlog.filter(|_| mix != Mix::Probes);
    let binlog = binlog.map(|address| binlog::Reader::new(context, &address)).transpose()?;
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(context);
        let _reader = binlog.as_ref().map(|reader| scope.spawn(|| reader.run()));
        let clients = spawn_clients(scope, context, mix, seed);
        let copiers = MEMBER_NUMBERS.filter(|_| mix != Mix::Probes).map(|member| {
            let done = move |next| next > context.last_position.load(Relaxed);
            scope
                .spawn(move || context.await_member(member).then(|| tail::copy(context, member, first, done)))
        });
        let _copiers: Vec<_> = copiers.collect();

        let result = disturb();
        let healthy = !context.recorder.has_failed(Promise::Recovers) && context.demand_health();
        context.stopped.store(true, Relaxed);
        clients.into_iter().for_each(|client| drop(client.join()));
        if healthy {
            collect_final_evidence(context, mix, first);
            binlog.iter().for_each(binlog::Reader::demand_end);
        }
        // Lets the copiers pass on what they have been sent.
        std::thread::sleep(Duration::from_millis(500));
        result
    })
}

struct StopOnDrop<'a>(&'a Context);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stopped.store(true, Relaxed);
        self.0.last_position.store(0, Relaxed);
    }
}

fn spawn_clients<'s>(
    scope: &'s Scope<'s, '_>,
    context: &'s Context,
    mix: Mix,
    seed: u64,
) -> Vec<ScopedJoinHandle<'s, ()>> {
    let millis = Duration::from_millis;
    let mut seeds = StdRng::seed_from_u64(seed);
    let mut clients = Vec::new();
    let mut spawn = |member: Option<Member>, client: Box<dyn FnOnce(StdRng) + Send + 's>| {
        let rng = StdRng::from_rng(&mut seeds);
        clients.push(scope.spawn(move || {
            if member.is_none_or(|member| context.await_member(member)) {
                client(rng);
            }
        }));
    };
    let writer = |route, patience, pause, probe| {
        let manner = Manner { route, patience: millis(patience), pause: millis(pause), probe };
        Box::new(move |rng| writer::run(context, manner, rng))
    };
    let reader = |member, pause| Box::new(move |rng| reader::run(context, member, millis(pause), rng));

    for _ in 0..2 {
        spawn(None, writer(Route::Router, 12_000, 10, true));
    }
    if mix != Mix::Probes {
        for (route, patience) in
            [(Route::Router, 12_000), (Route::Primary, 12_000), (Route::Primary, 400)].repeat(4)
        {
            spawn(None, writer(route, patience, 20, false));
        }
        // The payers mostly wait for each other's locks. These keep commits in flight at every instant.
        for _ in 0..3 {
            spawn(None, writer(Route::Primary, 12_000, 4, true));
        }
        spawn(None, reader(None, 20));
        spawn(None, Box::new(move |rng| bystander::change_schema(context, rng)));
        for member in MEMBER_NUMBERS {
            spawn(Some(member), writer(Route::Stubborn(member), 12_000, 200, false));
            spawn(Some(member), Box::new(move |rng| resolver::run(context, member, rng)));
            for pause in [15, 40, 1000, 2000, 3000] {
                spawn(Some(member), reader(Some(member), pause));
            }
        }
    }
    if mix == Mix::Heavy {
        spawn(None, Box::new(move |rng| bystander::add_ballast(context, rng)));
    }
    spawn(None, Box::new(move |rng| ask_status(context, rng)));
    clients
}

fn ask_status(context: &Context, mut rng: StdRng) {
    while context.pause(Duration::from_secs(2), &mut rng) {
        let began = context.recorder.now();
        if let Ok(status) = context.target.status() {
            let opinion =
                Opinion { span: context.recorder.since(began), is_healthy: status.health == "healthy" };
            context.recorder.history().opinions.push(opinion);
        }
    }
}

/// With the clients stopped: every open question settled, every store's rows, and every log once more from its files.
fn collect_final_evidence(context: &Context, mix: Mix, first: Position) {
    let Context { recorder, .. } = context;
    let can_verify = context.behaviour().can_verify;
    if can_verify {
        comparison::verify(context);
    }
    let questions = std::mem::take(&mut *context.questions.lock());
    let ids: BTreeSet<String> = questions.unknown.into_iter().chain(questions.known).collect();
    context.settle(&Vec::from_iter(ids));
    if !can_verify {
        comparison::read_and_compare(context);
    }

    context.on_each_member(|member| match schema::dump(context, member, recorder.highest_acknowledged()) {
        Ok(dump) => recorder.history().dumps.push(dump),
        Err(failure) => {
            recorder.observe(Promise::Recovers, Err(format!("member {member}'s rows: {failure}")));
        }
    });
    if mix != Mix::Probes {
        let end = recorder.history().dumps.iter().map(|dump| dump.position).max().unwrap_or(0);
        let deadline = Instant::now() + HEALTH_PATIENCE;
        context.on_each_member(|member| {
            let next = tail::copy(context, member, first, |next| next > end || Instant::now() > deadline);
            recorder
                .require(Promise::OneLog, next > end, || format!("member {member}'s log stops before {next}"))
        });
    }
}
