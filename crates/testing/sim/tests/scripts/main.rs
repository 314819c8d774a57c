//! Races and rules of the Paxos core, spelled out message by message.
//!
//! Each script is named for the rule it protects. Where breaking the rule loses a commit, the script
//! goes on to the step that would lose it, so that it also shows why the rule is there.

mod absurd_numbers;
mod appends;
mod bad_messages;
mod copies;
mod differences;
mod disks;
mod elections;
mod every_message;
mod fetches;
mod forcing;
mod forgotten_epochs;
mod implausible;
mod leases;
mod members;
mod nearby_numbers;
mod readiness;
mod reads;
mod removals;
mod replication;
mod slow_disks;
mod slow_links;
mod surveys;
mod tokens;
mod turns;
