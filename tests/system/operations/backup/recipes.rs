//! Every form of every command in docs/operating/backups.md, read from there.

use super::{Place, end_of_log, scalar, tail};
use crate::support::*;

const DOCUMENT: &str = include_str!("../../../../docs/operating/backups.md");

/// Each command of the table without its options, and then with each of them.
fn forms() -> Vec<String> {
    let mut forms = Vec::new();
    for row in DOCUMENT.lines().filter_map(|line| line.strip_prefix("| `synod ")) {
        let mut parts = row.split('`').next().unwrap().split(" [");
        let command = parts.next().unwrap();
        forms.push(command.into());
        let options = parts.flat_map(|part| part.trim_end_matches(']').split(r" \| "));
        forms.extend(options.map(|option| format!("{command} {option}")));
    }
    forms
}

for_each_engine!(every_command_does_what_the_document_says);
async fn every_command_does_what_the_document_says(engine: Engine) {
    let (cluster, place) = (engine.cluster(1).start().await, Place::folder());
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    let insert = async |id| {
        cluster
            .write(&format!("BEGIN; DELETE FROM t WHERE id = {id}; INSERT INTO t VALUES ({id}); COMMIT"))
            .await;
        tail(&cluster, end_of_log(&cluster).await).await.remove(0)
    };
    let scratch = place.dir.path().join("scratch");
    let mut forms = forms();
    let mut take = |command: &str| -> Vec<String> {
        let taken = forms.extract_if(.., |form| form.starts_with(command)).map(|form| {
            let form = form.replace("--dir D", &format!("--dir {}", cluster.folder));
            form.replace("DIR", scratch.to_str().unwrap())
                .replace("--last N", "--last 2")
                .replace("--keep N", "--keep 1")
        });
        let taken = Vec::from_iter(taken);
        assert!(!taken.is_empty(), "the document lacks `{command}`");
        taken
    };

    for form in take("backup create") {
        place.synod(&form).await.ok();
    }
    let mut inserted = Vec::new();
    for (id, form) in (1..).zip(take("backup follow")) {
        inserted.push(insert(id).await);
        let archiver = place.spawn(&form);
        place.catch_up(&cluster).await;
        archiver.stop().await;
    }
    let [first, second] = &inserted[..] else { panic!("{inserted:?}") };
    let end = &second["position"];
    for form in take("backup list") {
        assert!(place.synod(&form).await.ok().contains("cover"), "{form}");
    }
    for form in take("backup verify") {
        let said = place.synod(&form).await.ok();
        assert_eq!(
            said.contains(&format!(" to {end}.\n")),
            !form.contains("--checksums-only"),
            "{form}: {said}"
        );
    }

    let name = place.list().await["backups"][0]["name"].clone();
    for form in take("restore") {
        let options = form.strip_prefix("restore --from PLACE --dir NEW").unwrap();
        let (value, rows) = match options.rsplit(' ').next().unwrap() {
            "" => (String::new(), "2"),
            "NAME" => (name.as_str().unwrap().into(), "2"),
            "N" => (first["position"].to_string(), "1"),
            "T" => (first["time"].as_str().unwrap().into(), "1"),
            "ID" => (second["id"].as_str().unwrap().into(), "1"),
            other => panic!("the test has no value for {other}"),
        };
        let flag = options.split_whitespace().next().unwrap_or_default();
        let restored = place.restore(1, &format!("{flag} {value}")).await;
        assert_eq!(scalar(&restored, "SELECT COUNT(*) FROM t").await, rows, "{form}");
    }

    for form in take("backup prune") {
        let dropped = usize::from(form.contains("--keep 1"));
        assert!(place.synod(&form).await.ok().contains(&format!("Backups dropped: {dropped}.")), "{form}");
    }
    for form in take("backup release") {
        place.synod(&form).await.ok();
    }
    assert!(cluster.status().await.archives.is_empty());
    assert_eq!(std::fs::read_dir(scratch).unwrap().count(), 0, "a trial has left its rows behind");
    assert_eq!(forms, [""; 0], "the test does not know these commands");
}
