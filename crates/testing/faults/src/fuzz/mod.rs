//! Random SQL against a real cluster. docs/internals/testing.md says how to use it, and journal/sql-fuzzer.md why it is so.
//!
//! A seed is a series of short rounds. In each, clients open connections and send [`script`]s that a [`grammar`]
//! draws, perhaps through a fault. A [`model`] turns their answers into claims. The cluster then comes to rest, and
//! [`check`] holds the members' [`contents`] against each other and against every claim so far. After each round:
//!
//! - The cluster takes a write, every member serves, and no request has taken a minute.
//! - All members have the same rows and definitions, and on MariaDB each index agrees with its rows.
//! - What was acknowledged is everywhere, what was rolled back is nowhere, and the rest is whole or absent.
//!   `synod_txn_status` agrees, and no value of a sequence came twice.
//! - No snapshot broke a rule that the grammar's writes keep.
//! - No process ended, and no store warned, unless a fault explains it. So a rebuild is a finding even if the
//!   members end up equal.
//!
//! A seed also needs a quarter of its requests to succeed.

pub mod accounts;
pub mod alarms;
mod batches;
mod blame;
pub mod check;
mod client;
pub mod contents;
pub mod grammar;
mod hangs;
mod harm;
mod inspect;
pub mod model;
pub mod script;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use synod_cluster::target::Target;
use synod_cluster::{Cluster, Engine, Member, Process, Rig, Setup, Verdicts, wait_until};

use self::alarms::{BAD_DEFINITION, Causes};
use self::check::Finding;
use self::client::{Client, Delivery, Exchange, HUNG_UP, PATIENCE, Transcript};
use self::grammar::Grammar;
use self::harm::{Cuts, Harm};
use self::model::Claim;
use crate::dialect;
use crate::trial::prepare_folder;
use crate::workload::session::Failure;

/// How long clients work in a round, after its fault if it has one. Later writes cover a difference up, so rounds are short.
const WORK: Duration = Duration::from_millis(1500);
/// How many findings are shown. The later ones tend to follow from the first.
const SHOWN: usize = 12;
/// The error of a grammar's `insist`, whose condition every snapshot must meet.
const BROKEN_RULE: u16 = 30999;
/// With these the log is trimmed as soon as all members have it, so a rebuild needs a peer's rows.
const TRIMMING: [&str; 2] = ["log.segment_size=64KiB", "log.retention_minimum=64KiB"];

/// One run of the fuzzer.
pub struct Fuzz {
    /// Decides the mix of SQL, each connection's statements, and the faults. A multiple of five trims the log.
    pub seed: u64,
    /// The run ends after so many, or after the first with a finding.
    pub rounds: usize,
    /// Whether members have file systems that can lose power.
    pub images: bool,
}

impl Fuzz {
    /// How many members the seed's cluster has.
    pub fn members(&self) -> u8 {
        if self.seed.is_multiple_of(4) { 5 } else { 3 }
    }

    /// Runs it in `dir`, and says whether it found nothing. Only then is the folder removed.
    pub fn run(&self, setup: Setup, dir: &Path) -> Result<bool> {
        prepare_folder(dir)?;
        let dir = dir.canonicalize()?;
        let mut rng = StdRng::seed_from_u64(self.seed);
        let grammar = script::grammar(setup.engine, self.seed, &mut rng);
        let Some(grammar) = grammar else { anyhow::bail!("there is no grammar for {}", setup.engine.name()) };
        let mut setup = setup.set("store.memory=64MiB").set("store.threads=4");
        if self.seed.is_multiple_of(5) {
            setup = TRIMMING.iter().fold(setup, |setup, setting| setup.set(setting));
        }
        let setup = dialect::of(setup.engine).draw_options(setup, &dir, &grammar, &mut rng)?;
        let exits = Arc::new(Mutex::new(Vec::new()));
        let rig = Rig { setup, packets: false, images: self.images, reboots: false };
        let cluster = Cluster::create(&rig, &dir, noted_in(exits.clone()))?;
        inspect::prepare(&cluster.target)?;
        if cluster.target.engine == Engine::MariaDb && accounts::SEEDS.contains(&self.seed) {
            accounts::prepare(&cluster)?;
        }

        let mut run = Run::new(&cluster, &dir, grammar);
        let mut findings = run.play(self, &mut rng)?;
        let Run { transcripts, start, .. } = run;
        drop(cluster);
        findings.append(&mut exits.lock());

        println!("{}", tally(&transcripts));
        if findings.is_empty() {
            let exchanges = || transcripts.iter().flat_map(|it| &it.exchanges);
            let succeeded = exchanges().filter(|exchange| exchange.failure.is_none()).count();
            let claims = transcripts.iter().flat_map(|it| &it.claims);
            findings.extend(check::enough_has_succeeded(succeeded, exchanges().count(), claims));
        }
        if findings.is_empty() {
            fs::remove_dir_all(&dir)?;
            return Ok(true);
        }
        let statements: String = transcripts.iter().map(|it| blame::whole(it, start) + "\n").collect();
        fs::write(dir.join("statements.sql"), statements)?;
        show(&findings, &transcripts, start);
        println!("\nThe members' folders and output, and statements.sql, are in {}", dir.display());
        Ok(false)
    }
}

/// A run's state from round to round.
struct Run<'a> {
    cluster: &'a Cluster,
    dir: &'a Path,
    grammar: Grammar,
    start: Instant,
    marks: AtomicU64,
    victim: AtomicU32,
    transcripts: Vec<Transcript>,
    /// How much of each store's output has been judged.
    heard: BTreeMap<Process, usize>,
}

impl<'a> Run<'a> {
    fn new(cluster: &'a Cluster, dir: &'a Path, grammar: Grammar) -> Self {
        Run {
            cluster,
            dir,
            grammar,
            start: Instant::now(),
            marks: AtomicU64::new(script::FIRST_MARK),
            victim: AtomicU32::new(0),
            transcripts: Vec::new(),
            heard: BTreeMap::new(),
        }
    }

    fn play(&mut self, fuzz: &Fuzz, rng: &mut StdRng) -> Result<Vec<Finding>> {
        let clients = *[1, 2, 4, 4, 8, 8, 12].choose(rng).expect("there is a choice");
        let chance_of_harm = *[0.0, 0.3, 0.6].choose(rng).expect("there is a choice");
        println!("seed {}: {clients} clients", fuzz.seed);
        for round in 1..=fuzz.rounds {
            let harm = Some(Harm::draw(WORK, fuzz.images, rng)).filter(|_| rng.random_bool(chance_of_harm));
            println!("{:6.1} s: round {round}, {harm:?}", self.start.elapsed().as_secs_f64());
            let first_new = self.transcripts.len();
            let first_primary = self.cluster.target.primary(PATIENCE);
            let cuts = self.work(round, clients, harm, rng)?;
            let had_crash = harm.is_some_and(|harm| harm.is_crash());
            let findings = self.judge(first_new, first_primary, had_crash, &cuts);
            if !findings.is_empty() {
                let time = self.start.elapsed().as_secs_f64();
                let primary = self.cluster.target.primary(Duration::ZERO);
                println!("{time:6.1} s: round {round} has findings, and the primary is {primary:?}");
                return Ok(findings);
            }
        }
        Ok(Vec::new())
    }

    /// Puts back what the last round dropped, and then lets the clients loose.
    fn work(&mut self, round: usize, clients: usize, harm: Option<Harm>, rng: &mut StdRng) -> Result<Cuts> {
        let mut script = self.draw(if round == 1 { "furnish" } else { "refurnish" }, rng);
        let account = script::take_login(&mut script);
        if let Ok(client) = Client::connect(&self.cluster.target, None, account, &self.victim) {
            self.transcripts.push(client.run(
                format!("round {round}, furnishing"),
                &script,
                Delivery::Text,
                false,
            ));
        }
        let is_over = AtomicBool::new(false);
        let mut transcripts = Vec::new();
        let inflicted = std::thread::scope(|scope| {
            let start = |client| {
                let name = format!("round {round}, client {client}");
                let rng = StdRng::from_rng(rng);
                let (run, is_over) = (&*self, &is_over);
                scope.spawn(move || run.connect_again_and_again(&name, is_over, rng))
            };
            let clients: Vec<_> = (1..=clients).map(start).collect();
            let inflicted = harm.map_or(Ok(Cuts::new()), |harm| harm.inflict(self.cluster));
            sleep(WORK);
            is_over.store(true, Ordering::Relaxed);
            // A client that gives up may free what the others wait for, so the servers are asked before any does.
            let have_finished = || clients.iter().all(|it| it.is_finished());
            if !wait_until(PATIENCE / 2, Duration::from_millis(5), have_finished) {
                hangs::save_waits(self.cluster, self.dir);
            }
            transcripts.extend(clients.into_iter().flat_map(|it| it.join().expect("clients do not panic")));
            inflicted
        });
        self.transcripts.append(&mut transcripts);
        inflicted
    }

    fn connect_again_and_again(
        &self,
        client: &str,
        is_over: &AtomicBool,
        mut rng: StdRng,
    ) -> Vec<Transcript> {
        let target: &Target = &self.cluster.target;
        let mut transcripts = Vec::new();
        while !is_over.load(Ordering::Relaxed) {
            let mut script = self.draw("session", &mut rng);
            let account = script::take_login(&mut script);
            let delivery = Delivery::draw(&mut rng);
            // Only the sessions of the clients' own user can be seen to end.
            let hangs_up = rng.random_ratio(1, 10) && account.is_none();
            // A few go straight to a member, whatever its role.
            let member = target.member_list().choose(&mut rng).copied().filter(|_| rng.random_ratio(1, 10));
            let route = member.map_or("the router".into(), |member| format!("member {member}"));
            let name = format!("{client}, connection {}: {delivery:?} to {route}", transcripts.len() + 1);
            match Client::connect(target, member, account, &self.victim) {
                Ok(client) => transcripts.push(client.run(name, &script, delivery, hangs_up)),
                Err(_) => sleep(Duration::from_millis(20)),
            }
        }
        transcripts
    }

    fn draw(&self, rule: &str, rng: &mut StdRng) -> Vec<script::Step> {
        script::parse(&self.grammar.draw(rule, rng), &self.marks)
    }

    /// Judges the round whose transcripts start at `first_new`.
    fn judge(
        &mut self,
        first_new: usize,
        first_primary: Option<Member>,
        had_crash: bool,
        cuts: &Cuts,
    ) -> Vec<Finding> {
        let (old, new) = self.transcripts.split_at(first_new);
        let mut findings = Vec::new();
        // The first request to hang tends to hold up the others.
        let hung = new.iter().flat_map(|it| &it.exchanges).filter(|exchange| exchange.took >= PATIENCE);
        let first_hung = hung.min_by_key(|exchange| exchange.sent);
        if let Some(first) = first_hung {
            let running = inspect::running(&self.cluster.target);
            findings
                .push(Finding::new(format!("a request hung: {}{running}", first.sql)).about([&first.sql]));
            hangs::save_stacks(self.cluster, self.dir);
        }

        let claims: Vec<&Claim> = self.transcripts.iter().flat_map(|it| &it.claims).collect();
        let old_claims = old.iter().map(|it| it.claims.len()).sum();
        match inspect::settle(&self.cluster.target) {
            Ok(()) => findings.extend(inspect::compare(&self.cluster.target, &claims, old_claims)),
            Err(finding) => {
                findings.push(finding);
                if first_hung.is_none() {
                    hangs::save_waits(self.cluster, self.dir);
                    hangs::save_stacks(self.cluster, self.dir);
                }
            }
        }

        let code = |exchange: &Exchange| exchange.failure.as_ref()?.code();
        let broken = new.iter().flat_map(|it| &it.exchanges).find(|it| code(it) == Some(BROKEN_RULE));
        findings.extend(
            broken.map(|it| Finding::new(format!("a snapshot is wrong: {}", it.sql)).about([&it.sql])),
        );
        let has_bad_file = new.iter().flat_map(|it| &it.exchanges).any(|it| code(it) == Some(BAD_DEFINITION));
        let mut alarms = Vec::new();
        for member in self.cluster.target.member_list() {
            let store = Process::Store(member);
            let output = self.cluster.supervisor.output(store);
            let whole_lines = output.rfind('\n').map_or(0, |at| at + 1);
            let heard = self.heard.insert(store, whole_lines).unwrap_or(0);
            let has_led = first_primary == Some(member) || output[heard..].contains("primary of epoch");
            let (mut told, mut setters) = (Vec::new(), Vec::new());
            let (mut closed_copiers, mut answers) = (Vec::new(), Vec::new());
            for own in new.iter().filter(|it| alarms::may_have_served(member, has_led, it.route)) {
                told.extend(own.exchanges.iter().filter_map(|it| Some((own.session, code(it)?))));
                let is_setter = own.exchanges.iter().any(|it| it.sql.contains("SET @variable"));
                setters.extend(is_setter.then_some(own.session));
                closed_copiers.extend(own.was_closed_after_a_copy().then_some(own.session));
                answers.extend(own.exchanges.iter().filter_map(|it| match &it.failure {
                    Some(Failure::Error(1213, message)) => Some((own.session, Some(message.as_str()))),
                    Some(Failure::Lost(why)) if why == HUNG_UP => Some((own.session, None)),
                    _ => None,
                }));
            }
            let without_disk = cuts.get(&member).map_or(0..0, |cut| cut.start - heard..cut.end - heard);
            let causes = Causes {
                had_crash,
                had_outage: cuts.len() > 1,
                without_disk,
                told: &told,
                has_bad_file,
                setters: &setters,
                closed_copiers: &closed_copiers,
                answers: &answers,
            };
            alarms.extend(alarms::judge(&format!("{store:?}"), &output[heard..whole_lines], &causes));
        }
        for alarm in &mut alarms {
            alarm.clues.extend(alarm.position.and_then(|at| blame::clue_at(&self.cluster.target, at)));
        }
        alarms.append(&mut findings);
        alarms
    }
}

/// Hears from the supervisor of each process that ended unasked, or would not end.
fn noted_in(findings: Arc<Mutex<Vec<Finding>>>) -> Verdicts {
    Box::new(move |_, result| findings.lock().extend(result.err().map(Finding::new)))
}

/// Says how much was sent and what became of it.
fn tally(transcripts: &[Transcript]) -> String {
    let exchanges = || transcripts.iter().flat_map(|it| &it.exchanges);
    let mut errors = BTreeMap::<u16, usize>::new();
    for code in exchanges().filter_map(|exchange| exchange.failure.as_ref()?.code()) {
        *errors.entry(code).or_default() += 1;
    }
    let mut claims = BTreeMap::<String, usize>::new();
    for claim in transcripts.iter().flat_map(|it| &it.claims) {
        *claims.entry(format!("{:?}", claim.outcome)).or_default() += 1;
    }
    format!(
        "{} connections sent {} requests, of which {} succeeded.\nClaims: {claims:?}\nErrors: {errors:?}",
        transcripts.len(),
        exchanges().count(),
        exchanges().filter(|exchange| exchange.failure.is_none()).count(),
    )
}

/// Prints the findings, but for those that point to the same statements as an earlier one.
fn show(findings: &[Finding], transcripts: &[Transcript], start: Instant) {
    let mut shown = Vec::new();
    for Finding { what, clues, .. } in findings {
        if !clues.is_empty() && shown.contains(&clues) {
            continue;
        }
        shown.push(clues);
        println!("\nFOUND: {what}");
        for clue in clues {
            print!("{}", blame::suspects(transcripts, clue, start));
        }
        if shown.len() == SHOWN {
            break;
        }
    }
}
