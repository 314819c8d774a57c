//! Log nodes agree on one log, and only on what a majority holds.

use std::time::Duration;

use synod_types::{BatchBuilder, Outcome, Position, Tip, TurnedAway, TxnId};
use tokio::time::{sleep, timeout};

use super::engine::Chain;
use super::*;

/// Long enough for a wrong acknowledgement to arrive, and well within the lease.
const A_WHILE: Duration = Duration::from_millis(500);

async fn nothing_is_chosen_without_a_majority(members: u8) {
    let cluster = patient_logs(members).await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 10).await;

    let frozen: Vec<u8> = (members / 2 + 1..=members).collect();
    frozen.iter().for_each(|&member| cluster.freeze(log(member)));
    (0..100).for_each(|_| lease.append(chain.next(10)).unwrap());
    assert!(timeout(A_WHILE, engine.client.confirm()).await.is_err(), "a minority confirmed a position");
    assert_eq!(engine.term.borrow().chosen, Position(10));

    // One more makes a majority. All hundred batches were taken without waiting for the first.
    cluster.wake(log(frozen[0]));
    engine.wait_until_chosen(chain.end()).await;
    assert_eq!(engine.term.borrow().turned_away, []);

    // Those still frozen never wrote them. The leader dies too, and any others that a majority can spare.
    frozen[1..].iter().for_each(|&member| cluster.kill(log(member)));
    (1..frozen[0]).for_each(|member| cluster.kill(log(member)));
    for &member in &frozen[1..] {
        cluster.restart(log(member)).await;
    }
    let successor = Engine::attach(&cluster, members).await;
    assert_eq!(successor.acquire().await.0.tip(), chain.tip());

    for member in 1..frozen[0] {
        cluster.restart(log(member)).await;
    }
    assert_logs_are(&cluster, &chain.ids(chain.end())).await;
}

#[tokio::test]
async fn three_members_choose_nothing_without_two() {
    nothing_is_chosen_without_a_majority(3).await;
}

#[tokio::test]
async fn five_members_choose_nothing_without_three() {
    nothing_is_chosen_without_a_majority(5).await;
}

#[tokio::test]
async fn an_append_must_name_the_exact_previous_transaction() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 2).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 5).await;
    let tip = chain.tip();
    let following = |after: Tip| {
        let mut builder = BatchBuilder::new(lease.epoch(), after);
        builder.push(99, b"out of place");
        builder.take().unwrap()
    };

    let wrong_id = Tip { id: TxnId { number: 4, ..tip.id }, ..tip };
    assert_eq!(engine.refusal_of(&lease, &following(wrong_id)).await, TurnedAway::BrokenChain { tip });
    let earlier = chain.again(Position(0), Position(4)).through();
    assert_eq!(engine.refusal_of(&lease, &following(earlier)).await, TurnedAway::BrokenChain { tip });
    let (first, second) = (chain.next(3), chain.next(3));
    assert_eq!(engine.refusal_of(&lease, &second).await, TurnedAway::OutOfOrder { tip });

    // Unlike a raw send, `append` puts batches in order.
    lease.append(second).unwrap();
    lease.append(first).unwrap();
    engine.wait_until_chosen(chain.end()).await;
    assert_logs_are(&cluster, &chain.ids(chain.end())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overload_slows_the_primary_and_loses_nothing() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    let batches: Vec<_> = (0..200).map(|_| chain.next(1000)).collect();

    [2, 3].into_iter().for_each(|member| cluster.freeze(log(member)));
    batches.into_iter().for_each(|batch| lease.append(batch).unwrap());
    let overloads = async || cluster.metric(log(1), "synod_log_refusals_total{reason=\"overloaded\"}").await;
    wait_until("the log to push back", async || overloads().await > 0.0).await;
    [2, 3].into_iter().for_each(|member| cluster.wake(log(member)));

    engine.wait_until_chosen(chain.end()).await;
    assert_eq!(engine.term.borrow().turned_away, []);
    assert_logs_are(&cluster, &chain.ids(chain.end())).await;
}

#[tokio::test]
async fn the_log_outlives_all_its_nodes_and_is_read_from_any_position() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 3).await;
    let (lease, mut chain) = engine.acquire().await;
    for _ in 0..20 {
        engine.commit(&lease, &mut chain, 1000).await;
    }
    cluster.members().into_iter().for_each(|member| cluster.kill(log(member)));
    for member in cluster.members() {
        cluster.restart(log(member)).await;
    }

    // It starts inside a batch, in files, and goes on into what is chosen later.
    let mut subscription = cluster.client(1).subscribe(Position(1500)).await.unwrap();
    let successor = Engine::attach(&cluster, 2).await;
    let (lease, mut later) = successor.acquire().await;
    successor.commit(&lease, &mut later, 7).await;
    let mut found = Vec::new();
    while subscription.position() < later.end() {
        found.extend(check(&timeout(PATIENCE, subscription.next()).await.unwrap().unwrap()));
    }
    let expected = [chain.ids(chain.end()), later.ids(later.end())].concat();
    assert!(found == expected[1500..]);
    assert_logs_are(&cluster, &expected).await;
}

#[tokio::test]
async fn a_confirmed_position_covers_every_commit_before_it_on_any_member() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    let clients = [1, 2, 3].map(|member| cluster.client(member));
    // These keep a round under way at all times, which a careless caller would be served by.
    let mut others = tokio::task::JoinSet::new();
    for client in clients.clone() {
        others.spawn(async move { while client.confirm().await.is_ok() {} });
    }
    for client in clients.iter().cycle().take(300) {
        engine.commit(&lease, &mut chain, 1).await;
        assert_eq!(client.confirm().await, Ok(chain.end()));
    }
}

#[tokio::test]
async fn outcomes_in_the_open_epoch_are_settled_by_the_primary() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 1).await;
    let id = |number| TxnId { epoch: lease.epoch(), number };
    let asker = cluster.client(2);
    assert_eq!(asker.outcome(id(1), PATIENCE).await, Ok(Outcome::Committed));

    // Sequenced, but held up on its way to the log: that must not be taken for aborted.
    let delayed = chain.next(1);
    engine.term.send_modify(|term| term.sequenced = chain.end());
    assert_eq!(asker.outcome(id(2), A_WHILE).await, Ok(Outcome::Pending));
    lease.append(delayed).unwrap();
    assert_eq!(asker.outcome(id(2), PATIENCE).await, Ok(Outcome::Committed));

    // Never sequenced: aborted, but only on the primary's word.
    engine.set_frozen(true);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(asker.outcome(id(3), A_WHILE).await, Ok(Outcome::Pending));
    engine.set_frozen(false);
    assert_eq!(asker.outcome(id(3), PATIENCE).await, Ok(Outcome::Aborted));
    assert!(engine.term.borrow().fenced.contains(&id(3)));

    let future = Chain::new(lease.epoch().next_for(synod_types::MemberId::new(3)), chain.tip()).next(1);
    assert_eq!(asker.outcome(future.through().id, A_WHILE).await, Ok(Outcome::Pending));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_transaction_gets_through() {
    let cluster = patient_logs(3).await;
    let mut attachment = cluster.client(1).attach().await.unwrap();
    let mut subscription = cluster.client(2).subscribe(Position(0)).await.unwrap();
    let lease = attachment.acquire(Default::default).await.unwrap();
    let mut builder = BatchBuilder::new(lease.epoch(), lease.tip());
    builder.push(1, &vec![7; synod_types::MAX_TXN_BYTES]);
    let batch = builder.take().unwrap();
    lease.renew();
    lease.append(batch.clone()).unwrap();
    assert!(timeout(PATIENCE, subscription.next()).await.unwrap().unwrap() == batch);
}
