//! Tries a loan out, before any session makes one.

use std::ffi::CStr;
use std::mem::zeroed;
use std::sync::mpsc::channel;
use std::thread;

use super::{Lending, block_signals, leave_borrower, machine};

impl Lending {
    /// Tries what a loan needs of the processor, the kernel and the C library, and says what is missing.
    pub fn prove() -> Result<Self, &'static str> {
        // An allocator may keep its lists by core, and count on the kernel to restart the thread that has registered them.
        if library_of(c"gnu_get_libc_version").is_none_or(|it| Some(it) != library_of(c"malloc")) {
            return Err("memory is not allocated by GNU's C library");
        }
        machine::probe()?;
        let (borrower, (give, loans)) = (kernel_thread(), channel());
        let lend = move || stays_itself(borrower, || Self(()).lend(|loan| drop(give.send(loan))));
        let lender = thread::Builder::new().spawn(lend).map_err(|_| "no thread can be started")?;
        loans.iter().for_each(|mut loan| loan.run());
        lender.join().is_ok_and(|it| it).then_some(Self(())).ok_or("a borrowed thread does not stay itself")
    }
}

/// Whether `lend` moves this thread to `borrower`, and neither that nor the way back changes what the C library knows of it.
fn stays_itself(borrower: i32, lend: impl FnOnce()) -> bool {
    let (own, mask) = (kernel_thread(), block_signals(u64::MAX));
    block_signals(mask);
    // SAFETY: all of these get plain data that is initialised first, and outlives them.
    unsafe {
        let identity = || (libc::pthread_self(), *libc::__errno_location(), thread::current().id());
        let (mut kind, mut mutex) = (zeroed(), zeroed());
        libc::pthread_mutexattr_init(&mut kind);
        libc::pthread_mutexattr_settype(&mut kind, libc::PTHREAD_MUTEX_ERRORCHECK);
        libc::pthread_mutex_init(&mut mutex, &kind);
        libc::pthread_mutex_lock(&mut mutex);
        let (handle, _, id) = identity();
        lend();
        *libc::__errno_location() = libc::EDOM;
        // Only its owner can unlock such a mutex.
        let borrowed = (kernel_thread(), identity(), libc::pthread_mutex_unlock(&mut mutex));
        libc::pthread_mutex_trylock(&mut mutex);
        leave_borrower();
        let returned = (kernel_thread(), identity(), libc::pthread_mutex_unlock(&mut mutex));
        [borrowed, returned] == [borrower, own].map(|it| (it, (handle, libc::EDOM, id), 0))
            && block_signals(mask) == mask
    }
}

fn kernel_thread() -> i32 {
    // SAFETY: it has no arguments, and cannot fail.
    unsafe { libc::gettid() }
}

/// The address of the library from which the process takes that function.
fn library_of(function: &CStr) -> Option<usize> {
    // SAFETY: the name is a C string, and the description is plain data.
    unsafe {
        let mut found: libc::Dl_info = zeroed();
        let is_found = libc::dladdr(libc::dlsym(libc::RTLD_DEFAULT, function.as_ptr()), &mut found) != 0;
        is_found.then_some(found.dli_fbase.addr())
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::os::unix::thread::JoinHandleExt;
    use std::sync::atomic::AtomicI32;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;
    use crate::loan::Loan;

    /// A thread that does `work` once it is borrowed, and then gives its own kernel thread's number.
    fn lender(work: fn()) -> (thread::JoinHandle<i32>, Loan) {
        let (lending, (give, loans)) = (Lending::prove().unwrap(), channel());
        let lender = thread::spawn(move || {
            let own = kernel_thread();
            lending.lend(|loan| give.send(loan).unwrap());
            work();
            own
        });
        (lender, loans.recv().unwrap())
    }

    #[test]
    fn a_thread_that_ends_lets_its_borrower_go() {
        let (lender, mut loan) = lender(|| {});
        loan.run();
        drop(loan);
        assert_ne!(lender.join().unwrap(), kernel_thread());
    }

    #[test]
    fn a_signal_waits_for_the_end_of_a_loan_unless_the_thread_raises_it() {
        static HANDLED_ON: [AtomicI32; 2] = [const { AtomicI32::new(0) }; 2];
        extern "C" fn handle(signal: i32) {
            HANDLED_ON[usize::from(signal == libc::SIGUSR2)].store(kernel_thread(), SeqCst);
        }
        let handled_on = || HANDLED_ON.each_ref().map(|it| it.load(SeqCst));
        // SAFETY: the handler only stores a number, and the lender lives until it is joined.
        unsafe {
            for signal in [libc::SIGUSR1, libc::SIGUSR2] {
                libc::signal(signal, handle as extern "C" fn(i32) as usize);
            }
            let (lender, mut loan) = lender(|| {
                libc::raise(libc::SIGUSR2);
                leave_borrower();
            });
            loan.run();
            libc::pthread_kill(lender.as_pthread_t(), libc::SIGUSR1);
            thread::sleep(std::time::Duration::from_millis(50));
            assert_eq!(handled_on(), [0, kernel_thread()]);
            drop(loan);
            assert_eq!([lender.join().unwrap(), kernel_thread()], handled_on());
        }
    }

    /// A filter holds for the thread that sets it.
    #[test]
    fn nothing_is_lent_where_a_filter_denies_the_switch() {
        use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO};
        let probe_under_filter = || {
            let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
            let mut steps = [
                step(BPF_LD | BPF_ABS, 0, 0),
                step(BPF_JMP | BPF_JEQ, libc::SYS_arch_prctl as u32, 1),
                step(BPF_RET, SECCOMP_RET_ERRNO | libc::EPERM as u32, 0),
                step(BPF_RET, SECCOMP_RET_ALLOW, 0),
            ];
            let filter = libc::sock_fprog { len: 4, filter: steps.as_mut_ptr() };
            // SAFETY: the kernel copies the filter.
            unsafe {
                assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64), 0);
                assert_eq!(
                    libc::prctl(libc::PR_SET_SECCOMP, u64::from(libc::SECCOMP_MODE_FILTER), &filter),
                    0
                );
            }
            Lending::prove().err()
        };
        assert_eq!(
            thread::spawn(probe_under_filter).join().unwrap(),
            Some("the system call arch_prctl is denied")
        );
    }
}
