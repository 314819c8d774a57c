//! How fresh a cluster's backups and its archived log are.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_client::Status;
use synod_types::{Position, Timestamp};

/// These two are the same as in the alerts `SynodArchiveBehind` and `SynodBackupOld`.
const BEHIND_SECONDS: u64 = 5 * 60;
const OLD_SECONDS: u64 = 36 * 3600;

/// One place that `synod backup` writes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// A folder's path, or a URL.
    pub place: String,
    /// How long ago its newest backup was taken, if it has one.
    pub backup_age_seconds: Option<u64>,
    /// The last position that is archived, if the log is archived there.
    pub archived: Option<Position>,
    /// How many chosen transactions it lacks.
    pub lag: Option<u64>,
    /// How long the oldest of them may have been waiting.
    pub lag_seconds: Option<u64>,
    /// Some of the log was trimmed before it was archived, and there has been no backup since.
    pub has_gap: bool,
    /// It has not heard of a ruling, so a restore could have a void record.
    #[serde(default)]
    pub lacks_void: bool,
}

impl ArchiveReport {
    /// The archives that a log node knows of.
    pub fn all(status: &Status) -> Vec<Self> {
        let (now, membership) = (Timestamp::now(), &status.view.membership);
        let voids = membership.rulings().voids.len();
        let reports = membership.archives().iter().map(|(place, state)| Self {
            place: place.clone(),
            backup_age_seconds: state.backed_up_at.map(|time| now.since(time).as_secs()),
            archived: state.archived,
            lag: state.archived.map(|archived| status.chosen.since(archived)),
            lag_seconds: state.lag(status.chosen, now).map(|lag| lag.as_secs()),
            has_gap: state.has_gap,
            lacks_void: (state.voids as usize) < voids,
        });
        reports.collect()
    }

    /// What is most wrong with it, and what to do.
    pub(crate) fn advice(&self) -> Option<String> {
        let place = &self.place;
        Some(match (self.lag_seconds, self.backup_age_seconds) {
            _ if self.lacks_void => format!(
                "The archive in {place} has not heard that a record is void, and a restore would apply it. Start \
                 `synod backup follow`, or run `synod backup create`."
            ),
            (Some(lag), _) if lag > BEHIND_SECONDS => format!(
                "The archive in {place} is {} behind, and the log is kept for it. Start `synod backup follow`, or run \
                 `synod backup release` if it is retired.",
                in_words(lag)
            ),
            _ if self.has_gap => format!(
                "The archive in {place} has a gap, and nothing after that can be restored. Run `synod backup create`."
            ),
            (_, None) => format!(
                "The archive in {place} has no backup to restore from yet. Run `synod backup create`."
            ),
            (_, Some(age)) if age > OLD_SECONDS => format!(
                "The newest backup in {place} is {} old. Run `synod backup create`, or `synod backup release` if that \
                 place is retired.",
                in_words(age)
            ),
            _ => return None,
        })
    }
}

impl fmt::Display for ArchiveReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let backup = self
            .backup_age_seconds
            .map_or("no backup".into(), |age| format!("backed up {} ago", in_words(age)));
        write!(f, "Archive in {}: {backup}; ", self.place)?;
        match (self.archived, self.lag, self.lag_seconds) {
            (Some(archived), Some(lag @ 1..), Some(seconds)) => {
                write!(
                    f,
                    "log up to {archived}, which is {lag} transactions and {} behind.",
                    in_words(seconds)
                )
            }
            (Some(archived), ..) => write!(f, "log up to {archived}, which is all of it."),
            (None, ..) => f.write_str("the log is not archived."),
        }
    }
}

fn in_words(seconds: u64) -> impl fmt::Display {
    humantime::format_duration(Duration::from_secs(if seconds < 600 { seconds } else { seconds / 60 * 60 }))
}
