//! Holds what a binlog reader got against the log. The other checks show that the log has every acknowledged
//! transaction and no refused one, so a stream that equals it has too.

use super::Verdicts;
use super::log::Log;
use crate::history::History;
use crate::promise::Promise;

pub fn check(history: &History, log: &Log<'_>, verdicts: &mut Verdicts) {
    for stream in &history.streams {
        let mut last = stream.after;
        for group in &stream.groups {
            verdicts.require(Promise::Binlog, group.position == last + 1, || {
                format!("the reader got position {} after {last}", group.position)
            });
            last = group.position;
            let logged = log.entries.get(&group.position).map_or(&[][..], |entry| &entry.changes);
            verdicts.require(Promise::Binlog, group.changes == logged, || {
                format!("the reader got {group:?}, but the log has {logged:?}")
            });
        }
    }
}
