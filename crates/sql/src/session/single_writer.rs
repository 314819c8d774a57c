//! A trial: whole one-round-trip transactions run on one thread, where they never meet at a lock.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, LazyLock, Mutex};
use std::task::Poll;

use tokio::runtime::{Builder, Runtime};

pub static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("SYNOD_TRIAL_SINGLE_WRITER").is_some());

static WRITER: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("writer")
        .enable_time()
        .build()
        .expect("a thread")
});

type Job<'a> = Pin<&'a mut (dyn Future<Output = ()> + Send)>;

/// Takes the job back from the writer, waiting for any poll in progress.
struct Loan(Arc<Mutex<Option<Job<'static>>>>);

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.lock().expect("no job panics").take();
    }
}

pub async fn run<T: Send>(work: impl Future<Output = T> + Send) -> T {
    let mut output = None;
    {
        let job: Pin<&mut (dyn Future<Output = ()> + Send + '_)> = pin!(async { output = Some(work.await) });
        // SAFETY: the loan is dropped before the job, and no caller forgets this future.
        let job = unsafe {
            std::mem::transmute::<Pin<&mut (dyn Future<Output = ()> + Send + '_)>, Job<'static>>(job)
        };
        let loan = Loan(Arc::new(Mutex::new(Some(job))));
        let lent = loan.0.clone();
        let polled = poll_fn(move |context| {
            lent.lock()
                .expect("no job panics")
                .as_mut()
                .map_or(Poll::Ready(()), |job| job.as_mut().poll(context))
        });
        WRITER.spawn(tokio::task::coop::unconstrained(polled)).await.expect("no job panics");
    }
    output.expect("the job ran")
}
