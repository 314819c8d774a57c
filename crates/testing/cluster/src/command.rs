//! Running programs, and waiting, with a deadline.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

/// How long a system tool may take.
pub const TOOL_PATIENCE: Duration = Duration::from_secs(120);

/// What a finished command left.
#[derive(Debug)]
pub struct Output {
    /// Whether it exited with 0 in time.
    pub success: bool,
    /// Its exit status, unless it timed out or a signal ended it.
    pub code: Option<i32>,
    /// Its standard output.
    pub stdout: String,
    /// Its standard error.
    pub stderr: String,
}

impl Output {
    /// The standard output, or an error with all that the command said.
    pub fn into_result(self) -> Result<String> {
        ensure!(self.success, "failed or timed out: {} {}", self.stderr.trim(), self.stdout.trim());
        Ok(self.stdout)
    }
}

/// Runs a command to its end, killing it after `patience`.
pub fn finish(command: &mut Command, patience: Duration) -> Result<Output> {
    finish_or_interrupt(command, patience, || false)
}

/// Like [`finish`], but sends the command one SIGINT as soon as `interrupt` says so.
pub fn finish_or_interrupt(
    command: &mut Command,
    patience: Duration,
    interrupt: impl Fn() -> bool,
) -> Result<Output> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?;
    let (stdout, stderr) = (child.stdout.take(), child.stderr.take());
    std::thread::scope(|scope| {
        let (stdout, stderr) = (scope.spawn(|| drain(stdout)), scope.spawn(|| drain(stderr)));
        let mut interrupted = false;
        let ended = wait_until(patience, Duration::from_millis(2), || {
            if !interrupted && interrupt() {
                interrupted = true;
                // SAFETY: a plain system call. The child is not reaped, so the ID is still its own.
                unsafe { libc::kill(child.id() as i32, libc::SIGINT) };
            }
            !matches!(child.try_wait(), Ok(None))
        });
        if !ended {
            child.kill()?;
        }
        let status = child.wait()?;
        Ok(Output {
            success: status.success(),
            code: status.code(),
            stdout: stdout.join().unwrap_or_default(),
            stderr: stderr.join().unwrap_or_default(),
        })
    })
}

/// Runs a system tool, such as `mount`, that must succeed.
pub fn tool(command: &mut Command) -> Result<()> {
    let output = finish(command, TOOL_PATIENCE)?;
    output.into_result().map(drop).with_context(|| format!("{command:?}"))
}

/// Reads a pipe to its end.
pub fn drain(pipe: Option<impl Read>) -> String {
    let mut bytes = Vec::new();
    if let Some(mut pipe) = pipe {
        let _ = pipe.read_to_end(&mut bytes);
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

/// Has the kernel kill the process when the thread that starts it ends, so that even a killed harness leaves
/// nothing behind.
pub fn end_with_thread(command: &mut Command) {
    // SAFETY: the closure makes one system call, which is safe between fork and exec.
    unsafe {
        command.pre_exec(|| {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            Ok(())
        });
    }
}

/// Polls `done` until it holds, or `patience` runs out.
pub fn wait_until(patience: Duration, interval: Duration, mut done: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !done() {
        if began.elapsed() > patience {
            return false;
        }
        std::thread::sleep(interval);
    }
    true
}
