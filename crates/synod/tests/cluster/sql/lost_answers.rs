//! Runs the code of docs/lost-answers.md, as it stands there, while its answers get lost.

use crate::support::*;

const GUIDE: &str = include_str!("../../../../../docs/lost-answers.md");

#[tokio::test]
async fn the_guides_code_pays_exactly_once_however_the_answer_is_lost() {
    let cluster = Cluster::start().await;
    let (_, rest) = GUIDE.split_once("```python\n").unwrap();
    let (code, _) = rest.split_once("```").unwrap();
    let program = format!("{code}\n{}", include_str!("lost_answers.py"));
    let (port, primary) = (cluster.ports.router().port().to_string(), cluster.primary().await);
    let pid = cluster.pid(store(primary)).unwrap().as_raw_nonzero().to_string();
    let printed =
        run("/usr/bin/python3", &["-c", &program, &port, USER, PASSWORD, DATABASE, &pid]).await.ok();
    assert_eq!(printed.trim(), "4 payments, balances (96, 104)");
}
