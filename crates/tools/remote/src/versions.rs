//! Which release each member runs, and whether an upgrade can be finished.

use synod_types::Level;

use super::{ClusterReport, MemberReport};

impl MemberReport {
    /// The release that it runs, if it answered. If its two processes differ, both are named, the log node's first.
    pub fn version(&self) -> Option<String> {
        let mut versions =
            Vec::from_iter(self.log_build.iter().chain(&self.store_build).map(|it| &*it.version));
        versions.dedup();
        (!versions.is_empty()).then(|| versions.join("/"))
    }

    /// The highest format level that its processes read, if they answered.
    pub fn readable_level(&self) -> Option<Level> {
        let of_log = self.log_build.as_ref()?.level;
        Some(if self.kind.has_store() { of_log.min(self.store_build.as_ref()?.level) } else { of_log })
    }
}

impl ClusterReport {
    /// The highest format level that any process reads.
    pub fn newest_level(&self) -> Option<Level> {
        let builds =
            self.members.iter().flat_map(|member| member.log_build.iter().chain(&member.store_build));
        builds.map(|build| build.level).max()
    }
}

/// Says so if every member reads a higher level than the one `in_use`.
pub(super) fn advice(in_use: Option<Level>, members: &[MemberReport]) -> Option<String> {
    let (in_use, readable) = (in_use?, members.iter().map(MemberReport::readable_level).min()??);
    (readable > in_use).then(|| {
        format!(
            "Every member reads format level {readable}, and the cluster is at level {in_use}. Once you are sure \
             that you will not go back, run `synod finish-upgrade`."
        )
    })
}
