//! Comparing an engine that cannot hold its rows still.
//!
//! Each store reads a range as it is at the time, so a [`Part`] may differ only because it has just been written. It is then
//! read twice more, each time after all stores have caught up with each other. Each store's second look thus lies between every
//! other's first and third. A row version that one store saw both times was there throughout, so all must have seen it.

use std::collections::BTreeMap;

use super::{Difference, Found, Part, Participants, RangeDigest, Request, RowRange, VerifyError};

impl Participants {
    /// Given each store's first look at `range`, returns how far they all agree, or the first part that stays different.
    pub(super) async fn compare_parts(
        &mut self,
        range: RowRange,
        first: Vec<RangeDigest>,
    ) -> Result<Result<RangeDigest, Found>, VerifyError> {
        if first.iter().any(|it| it.has_parts_as_stored)
            && let Some(older) = first.iter().position(|it| !it.has_parts_as_stored)
        {
            return Err(VerifyError { member: self.members()[older], why: Part::OTHER_SUMS.into() });
        }
        let mut suspects = side_by_side(&first);
        suspects.retain(|_, versions| contents(versions).windows(2).any(|pair| pair[0] != pair[1]));
        for _ in 0..2 {
            if !suspects.is_empty() {
                self.take_snapshots().await?;
                let digests: Vec<RangeDigest> = self.ask(&Request::Sum(range.clone())).await?;
                let again = side_by_side(&digests);
                suspects.retain(|key, versions| {
                    again.get(key).is_some_and(|it| contents(it) == contents(versions))
                });
            }
        }
        let Some((_, versions)) = suspects.pop_first() else { return Ok(Ok(shortest(&first).clone())) };
        let describe = |part: &Option<&Part>| match part {
            Some(Part { rows, hash, .. }) => format!("{rows} rows, with the hash {hash:016x}"),
            None => "no rows".into(),
        };
        let difference = Difference {
            subject: versions.iter().flatten().next().expect("some store has it").name.clone(),
            versions: self.members().into_iter().zip(versions.iter().map(describe)).collect(),
        };
        Ok(Err(Found { difference, groups: self.groups(&contents(&versions)), local_key: None }))
    }
}

/// What is compared of each store's version of a part.
fn contents(versions: &[Option<&Part>]) -> Vec<Option<(u64, u64)>> {
    versions.iter().map(|version| version.map(|part| (part.rows, part.hash))).collect()
}

/// The one that ends first. All stores have looked that far.
fn shortest(digests: &[RangeDigest]) -> &RangeDigest {
    digests.iter().min_by_key(|it| (it.last.is_none(), &it.last)).expect("a store takes part")
}

/// What each store has under each key.
fn side_by_side(digests: &[RangeDigest]) -> BTreeMap<&[u8], Vec<Option<&Part>>> {
    let (last, mut parts) = (shortest(digests).last.as_ref(), BTreeMap::new());
    for (index, digest) in digests.iter().enumerate() {
        for part in digest.parts.iter().flatten().filter(|part| Some(&part.key) <= last) {
            parts.entry(&part.key[..]).or_insert_with(|| vec![None; digests.len()])[index] = Some(part);
        }
    }
    parts
}
