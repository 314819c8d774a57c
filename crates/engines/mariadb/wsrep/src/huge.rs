//! Temporary: huge pages for the server's code and data.
/// Copies the code to huge pages.
pub fn huge_text() {
    for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines().filter(|it| it.contains("r-xp") && it.ends_with("mariadbd")) {
        let (a, b) = range(line);
        let (a, b) = (a.next_multiple_of(2 << 20), b & !((2 << 20) - 1));
        unsafe {
            let p = libc::mmap(std::ptr::null_mut(), b - a + (2 << 20), 3, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
            let p = (p as usize).next_multiple_of(2 << 20) as *mut libc::c_void;
            libc::madvise(p, b - a, libc::MADV_HUGEPAGE);
            p.copy_from(a as *const _, b - a);
            libc::mprotect(p, b - a, 5);
            libc::mremap(p, b - a, b - a, libc::MREMAP_FIXED | libc::MREMAP_MAYMOVE, a);
        }
    }
}
/// Asks for huge pages for large anonymous mappings.
pub fn huge_data() {
    for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines().filter(|it| it.contains("rw-p 00000000 00:00")) {
        let (a, b) = range(line);
        if b - a >= 4 << 20 {
            unsafe { libc::madvise(a as _, b - a, libc::MADV_HUGEPAGE);
                for at in (a.next_multiple_of(2 << 20)..b - (2 << 20)).step_by(2 << 20) { libc::madvise(at as _, 2 << 20, 25); } }
        }
    }
}
fn range(line: &str) -> (usize, usize) {
    let (a, b) = line.split(' ').next().unwrap().split_once('-').unwrap();
    (usize::from_str_radix(a, 16).unwrap(), usize::from_str_radix(b, 16).unwrap())
}
/// The usual policy.
pub fn preempt() { unsafe { libc::sched_setscheduler(0, libc::SCHED_OTHER, &std::mem::zeroed()) }; }
