//! A member whose rows the log contradicts is rebuilt, and then equals the others. Only what it has said tells of that.

/// How a store begins to say that it has given its rows up for that.
const DIVERGED: &str = "the rows have diverged";

/// A primary has finished a schema change, and has crashed or lost its term before the result was logged.
pub const VOID_CHANGE: &str = "is void since its primary was lost before it had a result";

/// Judges all that a store has said in a run.
pub fn judge(output: &str, had_fault: bool) -> Result<(), String> {
    let is_explained = |line: &str| had_fault && line.contains(VOID_CHANGE);
    let unexplained = output.lines().find(|line| line.contains(DIVERGED) && !is_explained(line));
    unexplained.map_or(Ok(()), |line| Err(format!("was rebuilt, and no fault explains that: {line:.600}")))
}
