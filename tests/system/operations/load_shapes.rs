//! `synod load` sends each shape of payment that applications send, in both protocols, and checks them all.

use serde_json::Value as Json;

use crate::mariadb::mariadb;
use crate::support::Cluster;

async fn send_every_shape(cluster: &Cluster) {
    for (options, payments) in [
        ("--payment double-entry --inserts-first", 100..=100),
        ("--payment double-entry --style call --foreign-keys --drop", 100..=100),
        ("--style call --for-update --memo-bytes 2000", 100..=100),
        ("--payment double-entry --style prepared --for-update", 100..=100),
        ("--style prepared --read-percent 50", 30..=70),
        ("--read-percent 100", 0..=0),
    ] {
        let common = "load --json --accounts 50 --connections 25 --seed 1 --rate 400 --duration 250ms";
        let report = cluster.synod(&format!("{common} {options}")).await.ok();
        let report: Json = serde_json::from_str(&report).unwrap();
        let count = |value: &Json| value.as_u64().unwrap();
        let (unsent, found) = (count(&report["unsent"]), count(&report["check"]["payments"]));
        assert_eq!(count(&report["committed"]) + unsent, 100, "{options}: {report}");
        assert!(found + unsent >= *payments.start() && found <= *payments.end(), "{options}: {report}");
    }
}

#[tokio::test]
async fn mariadb_takes_every_shape() {
    send_every_shape(&mariadb(1).start().await).await;
}

#[tokio::test]
async fn postgres_takes_every_shape() {
    send_every_shape(&crate::postgres::support::start().await).await;
}
