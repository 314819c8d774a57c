//! The model checker: every order of a few steps of the real core.
//!
//! Time stands still, and any node may stand for election at any moment. That covers every
//! behaviour of every clock, since timers only ever start elections or make a node keep silent.
//! For the same reason probes are left out, and heartbeats unless reads are in the bounds.
//!
//! Messages arrive in any order or never. Duplicates are left to the simulator: they multiply the
//! states, and take no path that a late message does not. A disk keeps any prefix of its unsynced
//! writes, as the contract of `Write` allows; the simulator checks that the real files keep it.
//!
//! A rollback across a change of voters takes too many messages to try them in every order. So the
//! bounds can also ask for larger steps, in which two members talk until they have nothing more to say.

mod node;
mod rollback;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::state::{Action, State};

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::Args)]
pub struct Bounds {
    /// Founding members.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=5))]
    pub members: u8,
    /// Begin with member 1 as the primary of a settled epoch.
    // It spares the states of a first election. It is off because that election then goes unchecked. Use it for a model
    // of what follows one. The gain was not measured. See journal/defaults.md.
    #[arg(long)]
    pub led: bool,
    /// A connection may lose any message but reorders none, as with TCP. This leaves far fewer states.
    // With three founders, an append and a member change it leaves 44,395 states instead of 4,738,130. It is off
    // because a reconnection can reorder. Use it for a model that does not finish otherwise. See
    // journal/checking-the-core.md.
    #[arg(long)]
    pub in_order: bool,
    /// Messages are not delivered one by one. In one step two members exchange all that they have for each
    /// other, answers included, while the rest hear nothing. This leaves fewer states still.
    // It brings a change of voters with a rollback within reach; no model was measured both ways. It is off because it
    // loses the races within one exchange. Use it if `--in-order` is not enough. See
    // journal/rollbacks-across-changes.md.
    #[arg(long)]
    pub in_pairs: bool,
    /// Machines that can be added as members.
    // Each count from here on adds one kind of event to what is checked. All are 0 because each multiplies the states,
    // a power cut by about 230 in one model. Raise those that a change bears on. See journal/checking-the-core.md, and
    // journal/rollbacks-across-changes.md for the last three.
    #[arg(long, default_value_t = 0)]
    pub spares: u8,
    /// Elections begun.
    #[arg(long, default_value_t = 0)]
    pub elections: u8,
    /// Transactions appended.
    #[arg(long, default_value_t = 0)]
    pub appends: u8,
    /// Strong reads.
    #[arg(long, default_value_t = 0)]
    pub reads: u8,
    /// Restarts that lose unsynced writes, and need no survey. While any are left, each fsync is a step of
    /// its own.
    #[arg(long, default_value_t = 0)]
    pub crashes: u8,
    /// Disks replaced by empty ones. Their votes move by themselves.
    #[arg(long, default_value_t = 0)]
    pub wipes: u8,
    /// Members removed or added.
    #[arg(long, default_value_t = 0)]
    pub changes: u8,
    /// Disks that are copied at any moment, and at any later one reboot from that copy.
    #[arg(long, default_value_t = 0)]
    pub rollbacks: u8,
    /// Reboots of all machines at once, after which each surveys.
    #[arg(long, default_value_t = 0)]
    pub outages: u8,
    /// An operator's words that no disk has gone back, each for all members at once, and after the last outage.
    #[arg(long, default_value_t = 0)]
    pub vouches: u8,
    /// Orderly stops. Each member starts again at any later moment, with a reboot or without.
    // It is 0 because it multiplies the states, as the counts above do. See journal/orderly-reboots.md.
    #[arg(long, default_value_t = 0)]
    pub stops: u8,
    /// The operator vouches even if a disk has gone back. That is what members would do if they went on by
    /// themselves with a mere majority, so a violation shows that they must not.
    // It is off because the model is then meant to lose a commit, as it does. Use it to try a design that would do
    // without the operator. There is no gain to measure. See journal/rollbacks-across-changes.md.
    #[arg(long)]
    pub vouches_blindly: bool,
}

/// What a finished check covered.
#[derive(Clone, Copy, Debug)]
pub struct Explored {
    /// Distinct states.
    pub states: usize,
    /// Steps in the longest run followed.
    pub depth: usize,
}

const SAFE: &str = "safe";
const USEFUL: &str = "every bound is used up, and something is chosen";

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(*self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.actions(actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.after(action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.violation.is_none()),
            Property::sometimes(USEFUL, |bounds: &Self, state: &State| state.has_done_all(bounds)),
        ]
    }
}

/// Explores every state within `bounds`. An error gives the steps to a violation.
pub fn check(bounds: Bounds, threads: usize) -> Result<Explored, String> {
    let checker =
        bounds.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    if let Some(path) = checker.discovery(SAFE) {
        let mut story = path.last_state().violation.clone().unwrap_or_default();
        for (state, action) in path.into_vec() {
            story.extend(action.map(|action| format!("\n  {}", state.describe(action))));
        }
        return Err(story);
    }
    // A model in which nothing can happen is safe too.
    checker.discovery(USEFUL).ok_or(format!("no run was found in which {USEFUL}"))?;
    Ok(Explored { states: checker.unique_state_count(), depth: checker.max_depth() })
}
