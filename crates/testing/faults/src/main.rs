//! The `synod-faults` command. docs/guarantees.md explains what it checks, and docs/internals/testing.md how to use it.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand, ValueEnum};
use synod_cluster::target::Target;
use synod_cluster::{Engine, Knob, Rig, Setup, enter_namespaces};
use synod_faults::fuzz::Fuzz;
use synod_faults::report::Summary;
use synod_faults::scenario::{self, Control, Failure, Sickness, Stage, Upset};
use synod_faults::schedule::{self, Plan};
use synod_faults::soak::{side_by_side, soak};
use synod_faults::stories::{self, Programme, RACES, STORIES};
use synod_faults::trial::Trial;
use synod_faults::witness::witness;

/// Checks Synod's promises on real processes, under faults and load
#[derive(Parser)]
#[command(
    after_help = "Exit status: 0 if every promise held, 1 if not or if the run could not finish, 2 for wrong usage."
)]
struct Cli {
    /// The binary under test [default: the synod beside this program]
    #[arg(long, global = true)]
    synod: Option<PathBuf>,
    /// What serves SQL: rowstore, mariadb or postgres
    #[arg(long, global = true, default_value = "rowstore")]
    engine: Engine,
    /// The folder for results and evidence
    #[arg(long, global = true, default_value = "run/faults")]
    out: PathBuf,
    #[command(subcommand)]
    task: Task,
}

#[derive(Subcommand)]
enum Task {
    /// Run the faults that one seed draws, on 3 members if it is odd and on 5 if it is even
    Run {
        /// Decides the settings, the faults and their order
        #[arg(long)]
        seed: u64,
        #[command(flatten)]
        shape: Shape,
    },
    /// Run many seeds side by side, and add up the results
    Soak {
        /// Such as 1-8 or 3,17,20-24
        #[arg(long, value_delimiter = ',', value_parser = parse_seeds, required = true)]
        seeds: Vec<std::ops::RangeInclusive<u64>>,
        /// How many at a time; each keeps about two cores busy
        #[arg(long, default_value_t = 2)]
        jobs: usize,
        #[command(flatten)]
        shape: Shape,
    },
    /// Play a named scenario (needs root, for a network namespace)
    Scenario {
        /// How many members
        #[arg(long, global = true, default_value_t = 3)]
        members: u8,
        /// Payments a second, in the scenarios at full size
        #[arg(long, global = true, default_value_t = 30_000)]
        rate: u64,
        #[command(subcommand)]
        scenario: Scenario,
    },
    /// Play faults that have one known right answer, on 3 members if the seed is odd and on 5 if it is even
    Stories(Stories),
    /// Send random SQL through faults, and hold the members against each other and against what clients were told
    Sql(Sql),
    /// Record and check a running cluster, while somebody else injects the faults
    Record(Recording),
    /// Judge a saved history.json again
    Check {
        /// The file
        history: PathBuf,
    },
}

#[derive(Args)]
struct Shape {
    /// How many episodes, of one or two faults each
    #[arg(long, default_value_t = 20)]
    episodes: usize,
    /// Also drop real packets and cut power to real file systems (needs root, nftables and loop devices)
    // It can show a missing fsync, which SIGKILL cannot, and TCP's back-off, which the relay hides. It is off because
    // of what it needs. Use it wherever you have that. The gain was not measured. See journal/fault-harness.md.
    #[arg(long)]
    privileged: bool,
    /// A control for the power cuts: make every fsync do nothing, and see promises break
    // It shows that the power cuts can fail a run: 3 of 10 short seeds broke. It is off because a run is then meant to
    // fail. Use it after a change to the power cuts or the checks. See journal/fault-harness.md.
    #[arg(long, requires = "privileged")]
    lying_disks: bool,
}

#[derive(Subcommand)]
enum Scenario {
    /// The primary freezes for 2 s, and wakes with 60,000 transactions in flight
    StalePrimary,
    /// A crashed primary returns with thousands of unagreed transactions, while another member catches up
    ReturningPrimary,
    /// Measure the gap in acknowledged writes when the primary fails
    Failover {
        /// How it fails
        #[arg(long, value_delimiter = ',', default_value = "crash,freeze,cut-off")]
        failures: Vec<Failure>,
        /// Trials of each
        #[arg(long, default_value_t = 20)]
        trials: usize,
    },
    /// Measure that gap when the primary has been writing faster than its replicas can
    Outrun {
        /// What puts the replicas far behind
        #[arg(long, value_delimiter = ',', default_value = "none,large-transaction,pause")]
        upsets: Vec<Upset>,
        /// How long the load lasts if nothing does
        #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
        duration: Duration,
    },
    /// Stalls of 300 ms and 1% packet loss must cause no failover
    Steady {
        /// For how long
        #[arg(long, default_value = "20m", value_parser = humantime::parse_duration)]
        duration: Duration,
    },
    /// A primary that is alive but slow must be replaced within three lease periods
    SickPrimary {
        /// What is wrong with it [default: each in turn]
        #[arg(long, value_delimiter = ',')]
        sicknesses: Vec<Sickness>,
    },
    /// Sickness must cause no failover while no other primary would do better
    NoBetterPrimary {
        /// Who is sick
        #[arg(long, value_delimiter = ',', default_value = "everybody,follower,no-healthy-majority")]
        controls: Vec<Control>,
        /// What is wrong with them
        #[arg(long, value_delimiter = ',', default_value = "delay200,thin-link,starved-store,slow-log-disk")]
        sicknesses: Vec<Sickness>,
    },
    /// More load than the cluster can take must cause no failover
    Overload,
    /// Nor must 2,000 connections on crowded cores
    CrowdedOverload,
    /// A follower with a slow disk must not hold up a failover
    SlowFollower,
    /// The cluster shrinks to three members of which one has the data, and then loses that one
    Shrink,
    /// Disks are rolled back beneath their file systems, while every member that knows better is down
    UnseenRollback,
    /// The primary's disk fills up, and then everybody's
    FullDisks,
    /// Writes stop while every process runs, and status must not say healthy
    HeldUp,
    /// Clocks are set days ahead, and outcomes must still be known
    WrongClock,
}

#[derive(Args)]
struct Stories {
    /// Decides their order, their victims and their moments
    #[arg(long)]
    seed: u64,
    /// How often each is played
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Play these races instead, or all of them
    #[arg(long, num_args = 0.., value_parser = RACES.map(|race| race.name))]
    races: Option<Vec<String>>,
    /// A control: leave the faults out, and pass only if exactly the checks that rest on one fail
    // It shows that the stories' checks can fail: 15 of 36 did when it was written. It is off because it tests the
    // harness and not Synod. Use it after a change to a story, as `make stories` does. See journal/fault-harness.md.
    #[arg(long)]
    harmless: bool,
}

#[derive(Args)]
struct Sql {
    /// Such as 7, 1-8 or 3,17,20-24
    #[arg(long, value_delimiter = ',', value_parser = parse_seeds, required = true)]
    seeds: Vec<std::ops::RangeInclusive<u64>>,
    /// How many at a time; each keeps about two cores busy
    #[arg(long, default_value_t = 2)]
    jobs: usize,
    /// How often each seed sends SQL for a second or more, and then compares
    #[arg(long, default_value_t = 12)]
    rounds: usize,
    /// Also cut power to real file systems (needs root and loop devices)
    // It adds power cuts, and so can show a missing fsync, which SIGKILL cannot. It is off because of what it needs.
    // Use it wherever you have that. The gain was not measured. See journal/fault-harness.md.
    #[arg(long)]
    privileged: bool,
    /// A setting for all members, such as mariadb.runners=2
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

#[derive(Args)]
struct Recording {
    /// The cluster's admin.toml; the members' SQL addresses are learned through it
    #[arg(long)]
    config: PathBuf,
    /// The SQL user
    #[arg(long, default_value = "synod")]
    user: String,
    /// Its password
    #[arg(long)]
    password: String,
    /// The router's HOST:PORT; without one, clients find the primary themselves
    #[arg(long, value_parser = resolve)]
    router: Option<SocketAddr>,
    /// The longest to record for
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// What is put to the test.
struct Subject {
    synod: PathBuf,
    engine: Engine,
}

impl Subject {
    fn setup(&self, members: u8) -> Setup {
        Setup::new(&self.synod, members).on(self.engine)
    }
}

fn main() -> ExitCode {
    match perform(Cli::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn perform(Cli { synod, engine, out, task }: Cli) -> Result<bool> {
    let subject = || find_synod(synod.clone()).map(|synod| Subject { synod, engine });
    match task {
        Task::Run { seed, shape } => run(&subject()?, &out, seed, &shape),
        Task::Soak { seeds, jobs, shape } => {
            let (subject, seeds): (_, Vec<u64>) = (subject()?, seeds.into_iter().flatten().collect());
            let result = soak(&seeds, jobs, &out, |seed| run_command(&subject, &out, seed, &shape))?;
            print!("\n{} seeds, {}", seeds.len(), result.total);
            for &seed in &result.failed {
                print_replay(&run_command(&subject, &out.join("replay"), seed, &shape));
            }
            Ok(result.failed.is_empty())
        }
        Task::Scenario { members, rate, scenario } => {
            let setup = subject()?.setup(members).options(&["--lease", "1s"]);
            let rig = Rig { setup, packets: true, images: false, reboots: false };
            play(Stage { rig, rate, out }, scenario).map(announce)
        }
        Task::Stories(options) => play_stories(&subject()?, &out, options),
        Task::Sql(options) => fuzz_sql(&subject()?, &out, &options),
        Task::Record(recording) => record(subject()?, &out, recording).map(announce),
        Task::Check { history } => {
            let json =
                std::fs::read(&history).with_context(|| format!("cannot read {}", history.display()))?;
            Ok(announce(Summary::of(&serde_json::from_slice(&json)?)))
        }
    }
}

fn run(subject: &Subject, out: &Path, seed: u64, shape: &Shape) -> Result<bool> {
    let plan = Plan::draw(seed, shape.episodes, shape.privileged);
    let Plan { members, packets, images, reboots, lease, mix, ref settings, .. } = plan;
    if packets || images {
        enter_namespaces()?;
    }
    let dir = out.join(format!("seed-{seed}"));
    let setup = subject.setup(members).options(&["--lease", lease]);
    let setup = settings.iter().fold(setup, |setup, setting| setup.set(setting));
    let rig = Rig { setup, packets, images, reboots };
    let trial = Trial { title: format!("seed {seed}, {members} members"), dir: &dir, rig, mix, seed };
    let passed = trial.conduct(|cluster, context| {
        let _lying = cluster.turn(&cluster.all_but(&[]), Knob::SyncSkipped, shape.lying_disks.into())?;
        schedule::execute(&plan, cluster, context)
    });
    let passed = passed.map(announce);
    println!("The verdicts, the plot and any evidence are in {}", dir.display());
    if !matches!(passed, Ok(true)) {
        print_replay(&run_command(subject, &out.join("replay"), seed, shape));
    }
    passed
}

fn play(stage: Stage, scenario: Scenario) -> Result<Summary> {
    enter_namespaces()?;
    raise_file_limit();
    match scenario {
        Scenario::StalePrimary => scenario::stale_primary(&stage),
        Scenario::ReturningPrimary => scenario::returning_primary(&stage),
        Scenario::Failover { failures, trials } => scenario::failover(&stage, &failures, trials),
        Scenario::Outrun { upsets, duration } => scenario::outrun(&stage, &upsets, duration),
        Scenario::Steady { duration } => scenario::steady(&stage, duration),
        Scenario::SickPrimary { sicknesses } if sicknesses.is_empty() => {
            scenario::sick_primary(&stage, Sickness::value_variants())
        }
        Scenario::SickPrimary { sicknesses } => scenario::sick_primary(&stage, &sicknesses),
        Scenario::NoBetterPrimary { controls, sicknesses } => {
            scenario::no_better_primary(&stage, &controls, &sicknesses)
        }
        Scenario::Overload => scenario::overload(&stage),
        Scenario::CrowdedOverload => scenario::crowded_overload(&stage),
        Scenario::SlowFollower => scenario::slow_follower(&stage),
        Scenario::Shrink => scenario::shrink(stage),
        Scenario::UnseenRollback => scenario::unseen_rollback(stage),
        Scenario::FullDisks => scenario::full_disks(stage),
        Scenario::HeldUp => scenario::held_up(&stage),
        Scenario::WrongClock => scenario::wrong_clock(stage),
    }
}

fn play_stories(subject: &Subject, out: &Path, options: Stories) -> Result<bool> {
    let Stories { seed, rounds, races, harmless } = options;
    let kind = if races.is_some() { "races" } else { "stories" };
    let dir = out.join(format!("{kind}-{seed}{}", if harmless { "-harmless" } else { "" }));
    let stories = races.map_or(STORIES.into(), |names| {
        RACES
            .into_iter()
            .filter(|race| names.is_empty() || names.iter().any(|name| name == race.name))
            .collect()
    });
    let setup = subject.setup(if seed.is_multiple_of(2) { 5 } else { 3 });
    stories::play(&Programme { stories, rounds, seed, harmless }, setup, &dir)
}

/// Runs one seed in this process, and each of several in a process of its own.
fn fuzz_sql(subject: &Subject, out: &Path, options: &Sql) -> Result<bool> {
    let &Sql { jobs, rounds, privileged, ref settings, .. } = options;
    let seeds: Vec<u64> = options.seeds.iter().cloned().flatten().collect();
    let command = |seed: u64, out: &Path| {
        let mut command = own_command(subject, out);
        command.args(["sql", "--seeds", &seed.to_string(), "--rounds", &rounds.to_string()]);
        command.args(privileged.then_some("--privileged"));
        command.args(settings.iter().flat_map(|it| ["--set", it]));
        command
    };
    let folder = out.join(format!("sql-{}", subject.engine.name()));
    if let [seed] = seeds[..] {
        if privileged {
            enter_namespaces()?;
        }
        let fuzz = Fuzz { seed, rounds, images: privileged };
        let setup = settings.iter().fold(subject.setup(fuzz.members()), |setup, setting| setup.set(setting));
        let passed = fuzz.run(setup, &folder.join(format!("seed-{seed}")));
        if !matches!(passed, Ok(true)) {
            print_replay(&command(seed, &out.join("replay")));
        }
        return passed;
    }
    let failures = AtomicUsize::new(0);
    let ended = |seed, passed, transcript: &Path| {
        if passed {
            println!("seed {seed}: found nothing");
        } else {
            println!("seed {seed}: FAILED\n{}", std::fs::read_to_string(transcript)?);
            failures.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    };
    side_by_side(&seeds, jobs, &folder, |seed| command(seed, out), ended)?;
    let failures = failures.into_inner();
    println!("{failures} of {} seeds failed", seeds.len());
    Ok(failures == 0)
}

fn record(Subject { synod, engine }: Subject, out: &Path, recording: Recording) -> Result<Summary> {
    let Recording { config, user, password, router, duration } = recording;
    let database = format!("faults_{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let selector = ["--config".into(), config.into()];
    let target =
        Target { synod, selector, engine, user, password, database, router, members: Default::default() };
    witness(target, duration, &out.join("recording"))
}

fn announce(summary: Summary) -> bool {
    print!("{summary}");
    summary.passed()
}

fn run_command(subject: &Subject, out: &Path, seed: u64, shape: &Shape) -> Command {
    let mut command = own_command(subject, out);
    command.args(["run", "--seed", &seed.to_string(), "--episodes", &shape.episodes.to_string()]);
    command.args(shape.lying_disks.then_some("--lying-disks"));
    command.args(shape.privileged.then_some("--privileged"));
    command
}

/// This program, for the same subject.
fn own_command(subject: &Subject, out: &Path) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap_or_else(|_| "synod-faults".into()));
    command.args(["--engine", subject.engine.name(), "--synod"]).arg(&subject.synod).arg("--out").arg(out);
    command
}

/// Callers give the replay a folder of its own, so that it spares the evidence.
fn print_replay(command: &Command) {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    println!("Replay: {}", words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" "));
}

fn find_synod(given: Option<PathBuf>) -> Result<PathBuf> {
    let path = given.unwrap_or(std::env::current_exe()?.with_file_name("synod"));
    ensure!(path.is_file(), "{} does not exist; run `make build`, or pass --synod", path.display());
    Ok(path.canonicalize()?)
}

/// A scenario holds thousands of sessions. If this fails, opening them says so.
fn raise_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls get a pointer to a live value of the right type.
    unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
        libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: limit.rlim_max, ..limit });
    }
}

fn parse_seeds(text: &str) -> Result<std::ops::RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(first.parse()?..=last.parse()?)
}

fn resolve(address: &str) -> Result<SocketAddr> {
    address.to_socket_addrs()?.next().context("it has no address")
}
