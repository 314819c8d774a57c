//! Headless Chromium, driven through its DevTools pipe: JSON messages, each ended by a NUL.

use std::path::Path;
use std::process::Stdio;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::support::*;

/// The pipe is on descriptors 3 and 4. The sandbox does not work for root, and only our own page is opened.
const START: &str = "exec chromium --headless --no-sandbox --disable-gpu --disable-dev-shm-usage \
    --disable-background-networking --window-size=1440,1000 --remote-debugging-pipe --user-data-dir=\"$HOME\" \
    3<&0 4>&1 >/dev/null 2>&1";

pub struct Browser {
    process: Child,
    _profile: TempDir,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    session: Option<Value>,
    calls: u64,
    /// The address of every request that the page has made.
    pub requests: Vec<String>,
    /// Exceptions, and what the content security policy has blocked.
    pub errors: Vec<Value>,
}

impl Browser {
    pub async fn open(url: &str) -> Self {
        let (profile, mut command) = (TempDir::new().unwrap(), Command::new("sh"));
        command.args(["-c", START]).env("HOME", profile.path()).env("TMPDIR", profile.path());
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        let mut browser = Self {
            input: process.stdin.take().unwrap(),
            output: BufReader::new(process.stdout.take().unwrap()),
            process,
            _profile: profile,
            session: None,
            calls: 0,
            requests: Vec::new(),
            errors: Vec::new(),
        };
        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"})).await;
        let attach = json!({"targetId": tab["targetId"], "flatten": true});
        browser.session = Some(browser.call("Target.attachToTarget", attach).await["sessionId"].take());
        for events in ["Runtime.enable", "Log.enable", "Network.enable"] {
            browser.call(events, json!({})).await;
        }
        browser.call("Page.navigate", json!({"url": url})).await;
        browser
    }

    async fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({"id": self.calls, "method": method, "params": params});
        self.session.iter().for_each(|session| call["sessionId"] = session.clone());
        self.input.write_all(format!("{call}\0").as_bytes()).await.unwrap();
        loop {
            let mut bytes = Vec::new();
            tokio::time::timeout(PATIENCE, self.output.read_until(0, &mut bytes)).await.unwrap().unwrap();
            assert_eq!(bytes.pop(), Some(0), "chromium has ended, or is not installed: try `make test`");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            let params = message["params"].take();
            match message["method"].as_str() {
                Some("Network.requestWillBeSent") => {
                    self.requests.push(params["request"]["url"].as_str().unwrap().into())
                }
                Some("Runtime.exceptionThrown") => self.errors.push(params),
                Some("Log.entryAdded") if params["entry"]["source"] == "security" => self.errors.push(params),
                None if message["id"] == self.calls => return message["result"].take(),
                _ => {}
            }
        }
    }

    /// The value of a JavaScript expression, or null if it throws.
    pub async fn evaluate(&mut self, expression: &str) -> Value {
        let call = json!({"expression": expression, "returnByValue": true});
        self.call("Runtime.evaluate", call).await["result"]["value"].take()
    }

    /// The text of each element that matches, as a reader sees it, with single spaces.
    pub async fn texts(&mut self, selector: &str) -> Vec<String> {
        let all = format!(
            r"[...document.querySelectorAll({selector:?})].map(it => it.innerText.replace(/\s+/g, ' ').trim())"
        );
        serde_json::from_value(self.evaluate(&all).await).unwrap_or_default()
    }

    /// Waits until an element that matches has these words, and gives its text.
    pub async fn wait_for(&mut self, selector: &str, words: &str) -> String {
        let found = async || self.texts(selector).await.into_iter().find(|text| text.contains(words));
        eventually(&format!("`{words}` in {selector}"), found).await
    }

    /// Saves a screenshot in the folder that `SYNOD_TEST_SCREENSHOTS` names, if it is set.
    pub async fn screenshot(&mut self, name: &str) {
        // The variable is unset by default, since no check reads the pictures. Set it to look at a change to the page.
        // The gain was not measured, and no journal entry covers it.
        let Some(folder) = std::env::var_os("SYNOD_TEST_SCREENSHOTS") else { return };
        let shot = self.call("Page.captureScreenshot", json!({})).await;
        let png = BASE64_STANDARD.decode(shot["data"].as_str().unwrap()).unwrap();
        std::fs::write(Path::new(&folder).join(name).with_extension("png"), png).unwrap();
    }
}

/// Ends all of Chromium's processes. Any that were left would write the profile again after it is deleted.
impl Drop for Browser {
    fn drop(&mut self) {
        if let Some(group) = self.process.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process_group(group, Signal::KILL).ok();
        }
    }
}
