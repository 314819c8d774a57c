//! Random choices that can be made again from a payment's number alone.

use crate::Skew;

const EXPONENT: f64 = 0.99;

/// A prime, so that multiplying by it scatters the popular accounts over the table. It is the one
/// that `bench/peers/transfer.lua` uses, so both favour the same accounts.
const STRIDE: u64 = 7_368_787;

/// SplitMix64: a stream starts from any number at no cost.
#[derive(Clone)]
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64, stream: u64) -> Self {
        Self(seed ^ Self(stream).next())
    }

    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    /// From 1 to `most`.
    pub fn up_to(&mut self, most: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(most)) >> 64) as u64 + 1
    }

    fn fraction(&mut self) -> f64 {
        (self.next() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn letters(&mut self, count: usize, out: &mut Vec<u8>) {
        let end = out.len() + count;
        while out.len() < end {
            out.extend(self.next().to_le_bytes().map(|byte| b'a' + byte % 26));
        }
        out.truncate(end);
    }
}

/// Chooses among the accounts from 1 to `accounts`.
pub struct Picker {
    accounts: u64,
    zipf: Option<Zipf>,
}

impl Picker {
    pub fn new(skew: Skew, accounts: u64) -> Self {
        Self { accounts, zipf: (skew == Skew::Zipf).then(|| Zipf::new(accounts)) }
    }

    pub fn pick_other_than(&self, taken: &[u64], random: &mut Random) -> u64 {
        loop {
            let account = match &self.zipf {
                Some(zipf) => zipf.rank(random.fraction()) * STRIDE % self.accounts + 1,
                None => random.up_to(self.accounts),
            };
            if !taken.contains(&account) {
                return account;
            }
        }
    }
}

/// The approximation of Gray et al. (SIGMOD 1994) that YCSB uses: exact for the first two ranks,
/// and a continuous curve through the rest.
struct Zipf {
    ranks: f64,
    first: f64,
    first_two: f64,
    slope: f64,
}

impl Zipf {
    fn new(ranks: u64) -> Self {
        let (weight, rise) = (|rank: u64| (rank as f64).powf(-EXPONENT), 1.0 - EXPONENT);
        // Past the first thousand, an integral is as good as the sum.
        let summed = ranks.min(1000);
        let integral = |to: u64| (to as f64 + 0.5).powf(rise) / rise;
        let total = (1..=summed).map(weight).sum::<f64>() + integral(ranks) - integral(summed);
        let (ranks, first_two) = (ranks as f64, (1.0 + weight(2)) / total);
        Self {
            ranks,
            first: 1.0 / total,
            first_two,
            slope: (1.0 - (2.0 / ranks).powf(rise)) / (1.0 - first_two),
        }
    }

    /// The rank that `fraction` selects. Rank 1 is the most popular.
    fn rank(&self, fraction: f64) -> u64 {
        match fraction {
            _ if fraction < self.first => 1,
            _ if fraction < self.first_two => 2,
            _ => (self.ranks * (1.0 - self.slope * (1.0 - fraction)).powf(1.0 / (1.0 - EXPONENT))) as u64 + 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_gives_the_top_ranks_their_share() {
        let (ranks, draws) = (1_000_000, 200_000);
        let weight_of_top = |top: u64| (1..=top).map(|rank| (rank as f64).powf(-EXPONENT)).sum::<f64>();
        let zipf = Zipf::new(ranks);
        let drawn: Vec<u64> = (0..draws).map(|stream| zipf.rank(Random::new(7, stream).fraction())).collect();

        for (top, tolerance) in [(1, 0.002), (2, 0.002), (100, 0.02), (10_000, 0.02), (ranks, 1e-9)] {
            let share = drawn.iter().filter(|&&rank| rank <= top).count() as f64 / draws as f64;
            let expected = weight_of_top(top) / weight_of_top(ranks);
            assert!((share - expected).abs() < tolerance, "top {top}: {share} against {expected}");
        }
    }
}
