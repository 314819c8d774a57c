//! Forcing a recovery, and replacing the members that it gave up.

use std::path::PathBuf;

use super::*;

impl Cluster {
    /// The option that names every member whose log node is not running.
    pub fn fenced(&self) -> String {
        let down = self.members().into_iter().filter(|&member| self.pid(log(member)).is_none());
        String::from_iter(down.map(|member| format!("--fenced {member} ")))
    }

    /// Runs `synod member force` as on an operator's own machine, where no member's folders are within its reach.
    /// Unless it may give up rows, it first waits for the stores that have been started to answer.
    pub async fn force(&self, options: &str) -> Run {
        let mut remote = self.remote();
        remote.credentials = remote.credentials.across_generations();
        let have_answered = async || {
            let poll = remote.poll(synod::remote::ANSWER_WITHIN).await;
            poll.0
                .iter()
                .all(|(id, it)| it.log.is_err() || it.store.is_ok() || self.pid(store(id.get())).is_none())
        };
        if !options.contains("--give-up-rows") {
            wait_until("the stores to answer", have_answered).await;
        }
        // A database server outlives its killed store for a moment, and the command rightly refuses until it is gone.
        for member in self.members().into_iter().filter(|&member| self.pid(store(member)).is_none()) {
            let config = self.config(member);
            let own = config.peers.iter().find(|peer| peer.id == config.member).unwrap();
            let is_gone = async || synod_net::connect(&own.sql).await.is_err();
            wait_until("a killed store's server to exit", is_gone).await;
        }
        synod(&format!(
            "member force {} {options} --config {}",
            self.fenced(),
            self.folder.admin_file().display()
        ))
        .await
    }

    /// The file that names the generation to the operator, the router and the binlog server.
    pub fn generation_file(&self) -> PathBuf {
        synod_net::generation::file_in(self.folder.path(), self.folder.admin().unwrap().cluster)
    }

    /// Gives the number of a member that [`force`](Self::force) gave up to a new one, which it starts.
    pub async fn replace_given_up(&self, member: u8) {
        self.synod(&format!("member remove {member}")).await.ok();
        self.synod(&format!("member add {member}")).await.ok();
    }
}
