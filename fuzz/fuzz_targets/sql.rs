//! Each line of the input is a query for one session, on a real store. A line with a `?` is
//! prepared and executed instead, with parameters of every type.

#![no_main]

use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use synod_fuzz::{Answers, FIXTURE};
use synod_sql::{Session, Value};

/// An input may ask to wait for a position that never comes.
const TIMEOUT: Duration = Duration::from_millis(100);

fuzz_target!(|input: &[u8]| {
    FIXTURE.tokio_runtime.block_on(async {
        FIXTURE.tidy().await;
        let mut session = FIXTURE.session();
        let script = async {
            for line in
                [&b"USE d; SET synod_wait_ms = 0"[..]].into_iter().chain(input.split(|&byte| byte == b'\n'))
            {
                run(&mut session, line).await;
            }
        };
        tokio::time::timeout(TIMEOUT, script).await.ok();
    });
});

async fn run(session: &mut Session, line: &[u8]) {
    let (before, was_open) = (FIXTURE.store.position(), session.status().in_transaction);
    let mut answers = Answers::default();
    if !line.contains(&b'?') {
        session.query(line, true, &mut answers).await;
    } else if let Ok(statement) = session.prepare(line).await {
        let parameters: Vec<_> =
            (0..statement.parameters()).map(|index| parameter(index + line.len())).collect();
        session.execute(&statement, &parameters, &mut answers).await;
    } else {
        return;
    }
    assert!(answers.finished, "the client would wait for ever");
    if answers.error.is_some() && !was_open && !line.contains(&b';') {
        assert_eq!(FIXTURE.store.position(), before, "a statement that failed was committed");
    }
}

fn parameter(choice: usize) -> Value<'static> {
    match choice % 8 {
        0 => Value::Null,
        1 => Value::Int(2),
        2 => Value::Int(i64::MIN),
        3 => u64::MAX.into(),
        4 => Value::parse_decimal(b"1.5e-50").unwrap(),
        5 => Value::Double(1e300),
        6 => "1.5".into(),
        _ => Value::Bytes(b"\xff".into()),
    }
}
