//! Prepared batches, which send one statement and many rows of parameters in one request.
//!
//! A grammar writes one as `BATCH 5 1, -5 2 OF UPDATE t SET a = $parameter WHERE id = $parameter`.

/// The statement and the rows of parameters, if `text` stands for a batch.
pub fn parse(text: &str) -> Option<(&str, Vec<Vec<i64>>)> {
    let (rows, statement) = text.strip_prefix("BATCH ")?.split_once(" OF ").expect("a batch has a statement");
    let row =
        |text: &str| text.split_whitespace().map(|it| it.parse().expect("a parameter is a number")).collect();
    Some((statement, rows.split(',').map(row).collect()))
}
