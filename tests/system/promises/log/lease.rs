//! Who may append, and how that passes on.

use synod_client::Error;
use synod_types::{MemberId, Position, TurnedAway};

use super::engine::Chain;
use super::*;

#[tokio::test]
async fn a_released_lease_never_revives_and_its_unagreed_transactions_are_named() {
    let cluster = patient_logs(3).await;
    let (first, second) = (Engine::attach(&cluster, 1).await, Engine::attach(&cluster, 2).await);
    let (lease, mut chain) = first.acquire().await;
    first.commit(&lease, &mut chain, 5).await;

    lease.release();
    first.wait_for("the lease's end", |term| term.has_ended.then_some(())).await;
    lease.renew();
    let refusal = first.refusal_of(&lease, &chain.next(3)).await;
    assert!(matches!(refusal, TurnedAway::LeaseLapsed | TurnedAway::NotPrimary { .. }), "{refusal}");

    let (next, _) = second.acquire().await;
    assert!(next.epoch() > lease.epoch());
    assert_eq!(first.wait_for("the closing", |term| term.closed_at).await, Position(5));
    for member in cluster.members() {
        let unagreed = cluster.client(member).unagreed(lease.epoch(), chain.end()).await;
        assert_eq!(unagreed, Ok(Position(6)..=Position(8)));
    }
}

#[tokio::test]
async fn knowing_the_epoch_and_the_tip_does_not_make_a_primary() {
    let cluster = patient_logs(3).await;
    let (former, current) = (Engine::attach(&cluster, 1).await, Engine::attach(&cluster, 2).await);
    let (old, _) = former.acquire().await;
    old.release();
    let (lease, mut chain) = current.acquire().await;
    current.commit(&lease, &mut chain, 5).await;

    let forged = Chain::new(lease.epoch(), chain.tip()).next(1);
    assert!(matches!(former.refusal_of(&old, &forged).await, TurnedAway::NotPrimary { .. }));
    assert_logs_are(&cluster, &chain.ids(chain.end())).await;
}

#[tokio::test]
async fn a_log_node_has_one_store_and_its_death_ends_the_lease() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, _) = engine.acquire().await;
    let second = cluster.client(1).attach().await.err();
    assert_eq!(second, Some(Error::AlreadyAttached));

    drop(engine);
    cluster.wait_for_output(log(1), "the store went away").await;
    let (next, _) = Engine::attach(&cluster, 1).await.acquire().await;
    assert!(next.epoch() > lease.epoch());
}

#[tokio::test]
async fn any_member_takes_a_switchover_and_watchers_see_it() {
    let cluster = patient_logs(3).await;
    let (primary, successor) = (Engine::attach(&cluster, 1).await, Engine::attach(&cluster, 3).await);
    primary.acquire().await;
    let (asked, three) = (cluster.admin(2), Some(MemberId::new(3)));
    let mut views = asked.watch();

    successor.stand();
    assert_eq!(asked.switchover(three).await.unwrap().primary, three);
    successor.granted().await;
    wait_until("the watcher", async || {
        views.borrow_and_update().as_ref().is_some_and(|view| view.primary == three)
    })
    .await;

    cluster.kill(log(2));
    wait_until("the watcher to lose its node", async || views.borrow().is_none()).await;
}

#[tokio::test]
async fn a_leader_that_is_told_to_stop_hands_over_first() {
    let cluster = patient_logs(3).await;
    let (primary, successor) = (Engine::attach(&cluster, 1).await, Engine::attach(&cluster, 2).await);
    primary.acquire().await;
    successor.stand();
    // There and back, so that each is known to be ready for it.
    cluster.admin(1).switchover(None).await.unwrap();
    primary.stand();
    cluster.admin(1).switchover(None).await.unwrap();
    let (lease, _) = primary.granted().await;
    successor.stand();
    successor.client.status().await.unwrap();
    for _ in 0..3 {
        // Each is a round in which member 2 may tell the leader that it stands.
        successor.client.confirm().await.unwrap();
    }

    assert!(cluster.stop(log(1)).await.success());
    assert!(successor.granted().await.0.epoch() > lease.epoch());
    assert!(
        cluster
            .output(log(1))
            .contains(&format!("the lease of epoch {} has ended: the store released it", lease.epoch()))
    );
}

#[tokio::test]
async fn an_append_without_its_attachment_is_an_error() {
    let cluster = patient_logs(1).await;
    let mut attachment = eventually("an attachment", async || cluster.client(1).attach().await.ok()).await;
    let lease = attachment.acquire(Default::default).await.unwrap();
    drop(attachment);
    let batch = Chain::new(lease.epoch(), lease.tip()).next(1);
    assert_eq!(lease.append(batch), Err(synod_client::Detached));
}
