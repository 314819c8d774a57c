//! Deliberate bugs, which show that the simulator and the model checker can fail.
//!
//! They exist only with the `planted` feature, which does not compile without debug assertions.
//! In any other build [`is_on`] is the constant `false` and there is no way to turn one on.

#[cfg(all(feature = "planted", not(debug_assertions)))]
compile_error!("planted bugs cannot be part of a release build; use `--profile planted`");

/// A way to break the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "planted", derive(strum::VariantArray))]
pub enum Bug {
    /// Acknowledge entries as soon as they are handed to the disk.
    AckBeforeFsync,
    /// Take one voter less than a majority for a quorum.
    ShortQuorum,
    /// Append a batch without looking at the transaction it claims to follow.
    NoPreviousIdCheck,
    /// Accept entries from a leader of an epoch below the promise.
    NoEpochCheck,
    /// Choose inherited entries by counting their copies, before the epoch record is chosen.
    CountInherited,
    /// Restart without the last promise.
    ForgetPromise,
    /// Let the outcomes run ahead of the node's own log, on disk and when they come from a peer.
    OutcomesAhead,
    /// Let a forced recovery count every transaction that the survivors know of as safe, even if it lies in a
    /// hole.
    ForceIgnoresHoles,
    /// Let the members that a forced recovery gave up talk to those that it kept.
    GenerationsTalk,
    /// Change the voters without asking which of them hold the data.
    VoteIsACopy,
    /// Reuse a trimmed segment with its old records still in it.
    SpareNotZeroed,
    /// Reuse a trimmed segment whose zeros are only in the page cache.
    SpareNotSynced,
    /// End a survey on the answers of a majority of the *other* voters: two, where there are four in all.
    SurveyShortOfMajority,
    /// End a survey on the answers of all voters, though a learner or a leaving voter may know better.
    SurveyOnlyVoters,
    /// End the survey of a sole voter, which has nobody to ask.
    SoleVoterTrustsItself,
    /// Trim as if a log-only voter had a store that has flushed everything.
    LogOnlyHasFlushed,
    /// Return the token of an orderly stop to every later start, and not only to the first.
    TokenSpentTwice,
    /// Let a restart that has a receipt vote without spending its tokens.
    TokenKeptByRestart,
    /// Let a disk that an operator has vouched for vote without spending its tokens.
    TokenKeptByVouch,
}

#[cfg(feature = "planted")]
static PLANTED: std::sync::OnceLock<Bug> = std::sync::OnceLock::new();

/// Turns `bug` on for the rest of this process's life.
#[cfg(feature = "planted")]
pub fn plant(bug: Bug) {
    PLANTED.set(bug).expect("one bug is planted already");
}

/// Whether `bug` has been planted.
#[cfg(feature = "planted")]
pub fn is_on(bug: Bug) -> bool {
    PLANTED.get() == Some(&bug)
}

/// Whether `bug` has been planted: never, in this build.
#[cfg(not(feature = "planted"))]
pub const fn is_on(_bug: Bug) -> bool {
    false
}
