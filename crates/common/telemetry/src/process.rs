//! What the operating system knows about this process and its disk, asked at each scrape.

use std::ffi::CString;
use std::fs;
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::SystemTime;

use crate::{Metrics, logging};

pub(crate) fn register(metrics: &Metrics) {
    let started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    metrics.computed("process_start_time_seconds", "When the process started, in Unix time", move || started);
    metrics.computed("process_cpu_seconds_total", "CPU time used, user and system", cpu_seconds);
    metrics
        .computed("process_resident_memory_bytes", "Memory in use", || resident_bytes().unwrap_or(f64::NAN));
    metrics.computed("process_open_fds", "Open files and sockets", || {
        fs::read_dir("/proc/self/fd").map_or(f64::NAN, |files| files.count() as f64)
    });
    metrics.computed("synod_log_lines_dropped_total", "Log lines lost to a slow reader", || {
        logging::dropped() as f64
    });
}

pub(crate) fn register_disk(metrics: &Metrics, folder: &Path) {
    let watch = |name, help, measure: fn(&Path) -> Option<u64>| {
        let folder = folder.to_owned();
        metrics.computed(name, help, move || measure(&folder).map_or(f64::NAN, |bytes| bytes as f64));
    };
    watch("synod_disk_used_bytes", "Bytes in this process's folder", folder_bytes);
    watch("synod_disk_free_bytes", "Bytes free on that folder's file system", |folder| {
        file_system(folder).map(|facts| facts.f_bavail * facts.f_frsize)
    });
    watch("synod_disk_size_bytes", "Size of that folder's file system", |folder| {
        file_system(folder).map(|facts| facts.f_blocks * facts.f_frsize)
    });
}

fn cpu_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid place for the result.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn resident_bytes() -> Option<f64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<f64>().ok()? * 1024.0)
}

/// Files that vanish during the walk, as trimmed ones do, are left out.
fn folder_bytes(folder: &Path) -> Option<u64> {
    let size = |entry: fs::DirEntry| match entry.metadata().ok()? {
        inner if inner.is_dir() => folder_bytes(&entry.path()),
        file => Some(file.len()),
    };
    Some(fs::read_dir(folder).ok()?.flatten().filter_map(size).sum())
}

fn file_system(folder: &Path) -> Option<libc::statvfs> {
    let path = CString::new(folder.as_os_str().as_bytes()).ok()?;
    let mut facts = MaybeUninit::uninit();
    // SAFETY: `path` ends in a NUL, and `facts` is read only once the call has filled it in.
    unsafe { (libc::statvfs(path.as_ptr(), facts.as_mut_ptr()) == 0).then(|| facts.assume_init()) }
}
