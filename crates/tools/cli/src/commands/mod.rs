//! The command line. Exit status 0 is success, 1 a failure, 2 wrong usage.

mod backup;
mod backup_verify;
mod cert;
mod check;
mod dashboard;
mod dispute;
mod down;
mod finish_upgrade;
mod fleet;
mod follow;
mod force;
mod help;
mod init;
mod load;
mod load_log;
mod member;
mod options;
mod replay;
mod restore;
mod serve;
mod status;
mod stranded;
mod switchover;
mod tail;
mod target;
mod txn;
mod unfinished;
mod up;
mod verify;
mod vouch;
mod witness;

use std::io::{self, Write};

use anyhow::Result;
use clap::{Parser, Subcommand};

use self::target::Target;
use crate::system;

/// A Paxos commit log that decides which transactions are committed, and a small row store that speaks MySQL
#[derive(Parser)]
#[command(name = "synod", version, max_term_width = 110, after_help = FIRST_STEPS)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

const FIRST_STEPS: &str = "First steps:
  synod up --dir run/cluster        start three members, and print how to connect
  synod status --dir run/cluster    see who is primary

Exit status: 0 is success, 1 a failure, 2 wrong usage.";

#[derive(Subcommand)]
enum Command {
    /// Create or restart a cluster on this machine, in the background
    ///
    /// Returns once the cluster takes writes. On a folder that holds a cluster already, it starts only
    /// the processes that are not running.
    Up(up::Args),
    /// Stop a cluster that `up` started, and keep its data
    Down(down::Args),
    /// Write configuration and certificates for members on separate machines
    Init(init::Args),
    /// Name the tables of an ordinary MariaDB server that cannot be replicated, before it is adopted
    ///
    /// Exits with 1 if there are any. It also warns of each setting, account and event that would behave otherwise.
    /// It changes nothing, and reads no rows.
    Check(check::Args),
    /// Keep a cluster in step with the running MariaDB server that it has adopted, in the foreground
    ///
    /// It keeps no state, so it can be stopped and started at any time. It ends after the cut-over.
    Follow(follow::FollowArgs),
    /// Compare such a cluster with the old server, close that server, and let the cluster take writes
    ///
    /// Writes go on during the comparison. PostgreSQL needs none: there the command checks the members, and waits for
    /// you to restart the old server as a standby. If the command is interrupted, run it again.
    CutOver(follow::Args),
    /// Run a member's log node, in the foreground
    Log(serve::LogArgs),
    /// Run a member's store, in the foreground
    ///
    /// On SIGTERM a primary finishes its commits and hands over before it exits.
    Store(serve::Args),
    /// Run a router, a MySQL port that always leads to the primary, in the foreground
    Router(serve::Args),
    /// Run a binlog server, at which stock binlog readers follow a MariaDB cluster, in the foreground
    Binlog(serve::Args),
    /// Show who is primary, who is behind, and what to do about it
    ///
    /// Answers within 2 s even if members are frozen. Exits with 1 while writes are held up or refused, the router
    /// does not answer, no member could take over, a table cannot be read, or members differ.
    Status(status::Args),
    /// Serve a live, read-only web page for a cluster or a fleet
    ///
    /// It listens on loopback, unless it is given a login.
    Dashboard(dashboard::Args),
    /// Print the outcome of a transaction: committed, aborted, void, unclear, pending or forgotten
    ///
    /// The first three are final, and exit with 0. Asking about a transaction that has not begun to commit
    /// aborts it.
    Txn(txn::Args),
    /// Print chosen row changes, one JSON line a transaction
    Tail(tail::Args),
    /// Compare all stores' rows at one position, while writes continue
    ///
    /// Exits with 1 and prints the first difference, if there is any.
    Verify(verify::Args),
    /// Settle who is wrong when stores cannot apply a record, and no majority decides it
    #[command(subcommand)]
    Dispute(dispute::Command),
    /// Take backups and archive the log, to a folder or to S3
    #[command(subcommand)]
    Backup(backup::Command),
    /// Write a new cluster's folder from a backup and the archived log, as of any point that they hold
    ///
    /// The new cluster has its own identity, certificates and users, and can never join the old one.
    Restore(restore::Args),
    /// Have the primary finish its commits and hand over to another member
    Switchover(switchover::Args),
    /// Let a cluster use the formats of the release that all its members now run
    ///
    /// After this, no member can go back to a release that lacks them.
    FinishUpgrade(finish_upgrade::Args),
    /// Change who belongs to a cluster
    #[command(subcommand)]
    Member(member::Command),
    /// Renew and revoke certificates, and replace their authority
    #[command(subcommand)]
    Cert(cert::Command),
    /// Run the open-loop payment benchmark, and check the books afterwards
    Load(load::Args),
    /// Measure the log alone, on log nodes of its own, and check what it reads back
    LoadLog(load_log::Args),
    /// Run many clusters at once
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Read a password from standard input, and print its hash for [[users]]
    HashPassword,
    /// Print a script that completes these commands in a shell
    Completions(help::CompletionsArgs),
    /// Write a manual page for each command
    Manual(help::ManualArgs),
}

/// A mistake in the arguments that their parser could not see.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Usage(String);

/// Runs the command that this process was started with.
pub fn main() -> ! {
    system::abort_on_panic();
    system::create_private_files();
    system::raise_open_file_limit();
    system::report_file_size_limit();
    let Err(error) = run(Cli::parse().command) else { system::exit(0) };
    // A server's final error goes through the log queue, so that a blocked pipe cannot keep the process
    // from exiting.
    if tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!("{error:#}");
    } else {
        writeln!(io::stderr(), "error: {error:#}").ok();
    }
    system::exit(if error.is::<Usage>() { 2 } else { 1 })
}

fn run(command: Command) -> Result<()> {
    // These answer within two seconds, also while the first name server is silent.
    if matches!(
        command,
        Command::Status(status::Args { watch: false, .. }) | Command::Fleet(fleet::Command::Status { .. })
    ) {
        // SAFETY: no thread has been started yet, apart from the allocator's.
        unsafe { system::hurry_name_lookups() };
    }
    match command {
        Command::Up(args) => block_on(up::run(args)),
        Command::Down(args) => block_on(down::run(args)),
        Command::Init(args) => init::run(args),
        Command::Check(args) => check::run(args),
        Command::Follow(args) => follow::follow(args),
        Command::CutOver(args) => follow::cut_over(args),
        Command::Log(args) => serve::log(args),
        Command::Store(args) => serve::store(args),
        Command::Router(args) => serve::router(args),
        Command::Binlog(args) => serve::binlog(args),
        Command::Status(args) => block_on(status::run(args)),
        Command::Dashboard(args) => block_on(dashboard::run(args)),
        Command::Txn(args) => block_on(txn::run(args)),
        Command::Tail(args) => block_on(tail::run(args)),
        Command::Verify(args) => block_on(verify::run(args)),
        Command::Dispute(command) => block_on(dispute::run(command)),
        Command::Backup(command) => block_on(backup::run(command)),
        Command::Restore(args) => block_on(restore::run(args)),
        Command::Switchover(args) => block_on(switchover::run(args)),
        Command::FinishUpgrade(args) => block_on(finish_upgrade::run(args)),
        Command::Member(command) => block_on(member::run(command)),
        Command::Cert(command) => block_on(cert::run(command)),
        Command::Load(args) => load::run(args),
        Command::LoadLog(args) => system::run(4, load_log::run(args)),
        Command::Fleet(command) => system::run(16, fleet::run(command)),
        Command::HashPassword => init::hash_password(),
        Command::Completions(args) => help::completions(args),
        Command::Manual(args) => help::manual(args),
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    system::run(2, command)
}
