//! Members come and go, and those who knew them by address must keep up.

use synod_config::Config;
use synod_types::MemberId;

use crate::support::*;

#[tokio::test]
async fn a_member_that_was_down_follows_a_leader_whose_number_has_moved_to_another_machine() {
    // An entry in a file would win over the log, so the runbook has it deleted.
    let forget = |config: &mut Config| config.peers.retain(|peer| peer.id.get() != 2);
    let cluster = Cluster::of(5).create();
    cluster.members().into_iter().for_each(|member| cluster.edit(member, forget));
    cluster.synod("up").await.ok();
    cluster.wait_until_settled().await;
    cluster.kill_member(5);
    cluster.synod("member remove 2").await.ok();
    cluster.synod("member add 2 --host 127.0.0.2").await.ok();
    cluster.synod("switchover --to 2").await.ok();

    // Member 5 has only its own log's word for where member 2 is.
    cluster.edit(5, forget);
    cluster.restart_member(5).await;
    assert_eq!(cluster.wait_until_settled().await.primary, Some(MemberId::new(2)));
}
