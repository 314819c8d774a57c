//! A few log nodes' histories, with no consensus, in situations that the simulator seldom meets.
//!
//! The simulator shows that no answer is wrong. These tests also pin down when a node gives up, and
//! how hard it presses its peers.

mod cluster;
mod filling;
mod gaps;
mod given_up;
mod outcomes;
mod reading;
mod trimming;
