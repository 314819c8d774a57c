//! Switching between threads' stacks and thread-local storage, on x86-64.

use std::arch::naked_asm;
use std::mem::offset_of;

use super::{ASLEEP, Context, RETURNED, Shared};

const ARCH_SET_FS: u32 = 0x1002;
const ARCH_GET_FS: u32 = 0x1003;
const ARCH_SHSTK_STATUS: u32 = 0x5005;
const FUTEX_WAIT: i32 = libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG;

pub fn probe() -> Result<(), &'static str> {
    let (mut shadow_stack, mut locals) = (0u64, 0u64);
    // SAFETY: two calls write one word each, and the third sets what is set already.
    let can_switch = unsafe {
        // A kernel that does not know this request has no shadow stacks, and leaves the word as it is.
        libc::syscall(libc::SYS_arch_prctl, ARCH_SHSTK_STATUS, &mut shadow_stack);
        libc::syscall(libc::SYS_arch_prctl, ARCH_GET_FS, &mut locals) == 0
            && libc::syscall(libc::SYS_arch_prctl, ARCH_SET_FS, locals) == 0
    };
    match (can_switch, shadow_stack) {
        (false, _) => Err("the system call arch_prctl is denied"),
        (true, 0) => Ok(()),
        (true, _) => Err("the process has shadow stacks"),
    }
}

/// Saves the caller's context at `rdi`.
macro_rules! save {
    () => {
        "push rbp; push rbx; push r12; push r13; push r14; push r15
         mov [rdi], rsp; mov rax, fs:0; mov [rdi + 8], rax"
    };
}

/// Returns to the caller whose stack is in the context at `r12`.
macro_rules! resume {
    () => {
        "mov rsp, [r12]; pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp; ret"
    };
}

/// Stops the caller, and goes on where `to` has stopped.
#[unsafe(naked)]
pub unsafe extern "C" fn switch(from: *mut Context, to: *const Context) {
    naked_asm!(
        save!(),
        "mov r12, rsi",
        "mov eax, {prctl}; mov edi, {set}; mov rsi, [r12 + 8]; syscall",
        // Going on with the wrong thread-local storage could damage anything.
        "test rax, rax; jz 2f; ud2; 2:",
        resume!(),
        prctl = const libc::SYS_arch_prctl,
        set = const ARCH_SET_FS,
    )
}

/// Stops the caller, waits in registers alone until the loan is returned, and goes on where the lender has stopped
/// by then: here if it was not run, and otherwise in `leave_borrower`.
#[unsafe(naked)]
pub unsafe extern "C" fn sleep(shared: *const Shared) {
    naked_asm!(
        "lea r8, [rdi + {state}]; lea rdi, [rdi + {lender}]",
        save!(),
        "mov r12, rdi; mov rdi, r8",
        "lock or dword ptr [rdi], {asleep}",
        "2: mov eax, {futex}; mov esi, {wait}; mov edx, {asleep}; xor r10d, r10d; syscall",
        "test dword ptr [rdi], {returned}; jz 2b",
        resume!(),
        state = const offset_of!(Shared, state),
        lender = const offset_of!(Shared, lender),
        asleep = const ASLEEP,
        returned = const RETURNED,
        futex = const libc::SYS_futex,
        wait = const FUTEX_WAIT,
    )
}
