//! Batches are lost, retried, re-split, duplicated and reordered at 30,000 transactions a second,
//! while one leader after another dies. The chain holds, and nothing appears twice.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use synod_client::Lease;
use synod_types::{Batch, Position, TurnedAway};

use super::engine::Chain;
use super::*;

const PER_MILLISECOND: u64 = 30;
const MILLISECONDS_PER_EPOCH: u64 = 2000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_chain_holds_on_three_members() {
    the_chain_holds(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_chain_holds_on_five_members() {
    the_chain_holds(5).await;
}

async fn the_chain_holds(members: u8) {
    let cluster = patient_logs(members).await;
    let mut network = Mangler { random: StdRng::seed_from_u64(members.into()), delayed: Vec::new() };
    let mut expected = Vec::new();
    let mut engine = Engine::attach(&cluster, 1).await;
    let (mut lease, mut chain) = engine.acquire().await;

    for (primary, successor) in [(1, 2), (2, 3), (3, 1)] {
        let next = Engine::attach(&cluster, successor).await;
        next.stand();
        network.run(&engine, &lease, &mut chain).await;
        cluster.kill(log(primary));

        let (next_lease, next_chain) = next.granted().await;
        let closed_at = next.client.closed_at(lease.epoch()).await.unwrap();
        assert!(closed_at >= engine.term.borrow().chosen, "an acknowledged commit was lost");
        assert_eq!(next_lease.tip().position, closed_at);
        expected.extend(chain.ids(closed_at));

        // What the dead primary still had on its way turns up at the next, with its last batches.
        let last = chain.next(PER_MILLISECOND);
        network.delayed.extend([
            chain.again(closed_at, chain.end()),
            chain.again(closed_at.previous(), closed_at),
            last,
        ]);
        cluster.restart(log(primary)).await;
        (engine, lease, chain) = (next, next_lease, next_chain);
    }
    network.run(&engine, &lease, &mut chain).await;
    lease.append_unordered(&chain.again(lease.tip().position, chain.end())).unwrap();
    engine.wait_until_chosen(chain.end()).await;
    expected.extend(chain.ids(chain.end()));

    assert_logs_are(&cluster, &expected).await;
    wait_until("the engine to catch up", async || *engine.applied.lock() == expected).await;
    let reasons: Vec<_> = engine.term.borrow().turned_away.iter().map(|&(_, reason)| reason).collect();
    assert!(reasons.iter().any(|reason| matches!(reason, TurnedAway::OutOfOrder { .. })));
    assert!(reasons.iter().any(|reason| matches!(reason, TurnedAway::NotPrimary { .. })));
    assert!(!reasons.iter().any(|reason| matches!(reason, TurnedAway::BrokenChain { .. })));
}

struct Mangler {
    random: StdRng,
    delayed: Vec<Batch>,
}

impl Mangler {
    /// Sequences at the peak rate, and returns with transactions still in flight.
    async fn run(&mut self, engine: &Engine, lease: &Lease, chain: &mut Chain) {
        let (first, mut due) = (lease.tip().position, tokio::time::interval(Duration::from_millis(1)));
        for tick in 1..=MILLISECONDS_PER_EPOCH {
            due.tick().await;
            self.send(lease, chain.next(PER_MILLISECOND));
            if tick % 20 == 10 {
                let chosen = engine.term.borrow().chosen;
                self.retry(lease, chain, Position(chosen.0.saturating_sub(50)).max(first));
            }
        }
        // So that every epoch adds something, however slow the machine.
        lease.append_unordered(&chain.again(first, first.next())).unwrap();
        engine.wait_until_chosen(first.next()).await;
    }

    /// Sends everything from a little before the chosen point again, split in new places.
    fn retry(&mut self, lease: &Lease, chain: &Chain, mut after: Position) {
        let end = chain.end().min(Position(after.0 + 3000));
        while after < end {
            let through = end.min(Position(after.0 + self.random.random_range(1..600)));
            self.send(lease, chain.again(after, through));
            after = through;
        }
    }

    fn send(&mut self, lease: &Lease, batch: Batch) {
        match self.random.random_range(0..100) {
            0..3 => {}
            3..10 => self.delayed.push(batch),
            10..20 => (0..2).for_each(|_| lease.append_unordered(&batch).unwrap()),
            20..30 => {
                lease.append_unordered(&batch).unwrap();
                self.delayed.push(batch);
            }
            _ => lease.append_unordered(&batch).unwrap(),
        }
        if !self.delayed.is_empty() && self.random.random_bool(0.2) {
            lease
                .append_unordered(&self.delayed.swap_remove(self.random.random_range(0..self.delayed.len())))
                .unwrap();
        }
    }
}
