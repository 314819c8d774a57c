//! Compares sequences, which may have moved on since the snapshot.
//!
//! A state that a store has had both before and after some position is its state at that position. So a difference counts only
//! if every store shows the same again under a snapshot that follows all first readings. A sequence that moves meanwhile is
//! passed over, since each step writes the whole state on every member. Steps lead only forwards, but a schema change can bring
//! a state back, so nothing counts if one lies between the readings.

use super::{Difference, Found, Participants, Request, Sequences, TableList, VerifyError};

/// How many snapshots are taken for one that is late enough.
const TRIES: usize = 5;

impl Participants {
    /// `first` is what each store has shown under the present snapshot.
    pub(super) async fn compare_sequences(
        &mut self,
        first: &[Sequences],
    ) -> Result<Option<Found>, VerifyError> {
        let differs = |name: &&String| states(first, name).is_some_and(|it| self.groups(&it).len() > 1);
        let suspects = Vec::from_iter(first[0].states.keys().filter(differs));
        for _ in 0..if suspects.is_empty() { 0 } else { TRIES } {
            let position = self.take_snapshots().await?;
            if first.iter().any(|it| it.through > position) {
                continue;
            }
            let lists: Vec<TableList> = self.ask(&Request::TableList).await?;
            let second = Vec::from_iter(lists.into_iter().map(|it| it.sequences));
            if first.iter().zip(&second).any(|(first, second)| first.last_change != second.last_change) {
                break;
            }
            return Ok(suspects.into_iter().find_map(|name| {
                let lasting = states(first, name).filter(|it| states(&second, name).as_ref() == Some(it))?;
                let groups = self.groups(&lasting);
                let versions = self.members().into_iter().zip(lasting).collect();
                let difference = Difference { subject: format!("sequence {name}"), versions };
                Some(Found { difference, groups, local_key: None })
            }));
        }
        Ok(None)
    }
}

/// The state of one sequence on each store, if all have read it.
fn states(all: &[Sequences], name: &str) -> Option<Vec<String>> {
    all.iter().map(|it| it.states.get(name).cloned()).collect()
}
