// Preloaded into each process under test, so that faults need no hooks in the system itself.
//
// It gives the process's connections a source address that names it, or sends them through the harness's relay.
// And it lets the harness slow the process's disk, fail it, kill the process at a chosen disk operation, hide
// from it that time has passed, or set its clock ahead.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// A file shared with the harness; the order is that of `Knob` in shim.rs.
static struct {
    atomic_int process, first_port, relay_port, sync_delay_ms, sync_error, write_error, sync_skipped, clock_lag_s,
        clock_ahead_h, failure_in, removals_held, operations_left, starved, message_delay_ms, table_sync_delay_ms;
} unset, *knobs = &unset;

enum { CLUSTER_PORTS = 50 };

#define REAL(name) ({ static typeof(name) *real; real ?: (real = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void map_knobs(void) {
    const char *path = getenv("SYNOD_FAULTS_KNOBS");
    int file = path ? open(path, O_RDWR) : -1;
    if (file < 0) return;
    knobs = mmap(NULL, sizeof *knobs, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (knobs == MAP_FAILED) abort();
    close(file);
}

// MariaDB flushes each of its messages.
int fflush(FILE *stream) {
    if (stream == stderr && knobs->message_delay_ms) usleep(knobs->message_delay_ms * 1000);
    return REAL(fflush)(stream);
}

// The source address becomes 127.1.PROCESS.(1 + the offset of the port that was dialled).
int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
    if (address.__sockaddr__->sa_family != AF_INET) return REAL(connect)(socket, address, length);
    struct sockaddr_in to = *address.__sockaddr_in__;
    int offset = ntohs(to.sin_port) - knobs->first_port, yes = 1;
    if (knobs->first_port && offset >= 0 && offset < CLUSTER_PORTS) {
        struct sockaddr_in from = {AF_INET, 0, {htonl(0x7f010001 + (knobs->process << 8) + offset)}, {0}};
        setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
        if (bind(socket, (struct sockaddr *)&from, sizeof from) < 0) return -1;
        if (knobs->relay_port) to.sin_port = htons(knobs->relay_port);
    }
    return REAL(connect)(socket, (struct sockaddr *)&to, sizeof to);
}

// The lag is set while the process is frozen, perhaps right here, and the clock must not appear to go back.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int lag, result;
    do {
        lag = knobs->clock_lag_s;
        result = REAL(clock_gettime)(clock, time);
    } while (lag != knobs->clock_lag_s);
    if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE)) time->tv_sec -= lag;
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += knobs->clock_ahead_h * 3600L;
    return result;
}

static void crash_point(void) {
    if (knobs->operations_left > 0 && atomic_fetch_sub(&knobs->operations_left, 1) == 1) kill(getpid(), SIGKILL);
}

static void removal_point(const char *path) {
    while (knobs->removals_held && !strstr(path, "outcome") && access(path, F_OK) == 0) usleep(10000);
}

static int fails_with(int error) {
    if (error) errno = error;
    return error;
}

static int fails_once(void) {
    return knobs->failure_in > 0 && atomic_fetch_sub(&knobs->failure_in, 1) == 1 && fails_with(EIO);
}

static int has_in_path(int file, const char *part) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

static int sync_fails(void) {
    crash_point();
    if (knobs->sync_delay_ms) usleep(knobs->sync_delay_ms * 1000);
    return fails_once() || fails_with(knobs->sync_error);
}

static int write_fails(int file) {
    struct stat status;
    if (!(knobs->write_error | knobs->sync_delay_ms | knobs->sync_error | knobs->failure_in | knobs->operations_left))
        return 0;
    if (file <= STDERR_FILENO || fstat(file, &status) < 0 || !S_ISREG(status.st_mode)) return 0;
    return ((fcntl(file, F_GETFL) & O_DSYNC) && sync_fails()) || fails_once() || fails_with(knobs->write_error);
}

int fsync(int file) { return sync_fails() ? -1 : knobs->sync_skipped ? 0 : REAL(fsync)(file); }
int fdatasync(int file) {
    if (knobs->table_sync_delay_ms && has_in_path(file, "/synod/u.ibd")) usleep(knobs->table_sync_delay_ms * 1000);
    return sync_fails() ? -1 : knobs->sync_skipped ? 0 : REAL(fdatasync)(file);
}

ssize_t write(int file, const void *data, size_t size) { return write_fails(file) ? -1 : REAL(write)(file, data, size); }
ssize_t writev(int file, const struct iovec *parts, int count) {
    return write_fails(file) ? -1 : REAL(writev)(file, parts, count);
}
ssize_t pwrite(int file, const void *data, size_t size, off_t offset) {
    return write_fails(file) ? -1 : REAL(pwrite)(file, data, size, offset);
}
ssize_t pwrite64(int file, const void *data, size_t size, off64_t offset) { return pwrite(file, data, size, offset); }

// MariaDB opens its files with this, by way of Synod's library.
int openat64(int folder, const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    int is_starved = knobs->starved && knobs->starved < 3 && (flags & O_CREAT) && strstr(path, "/starved")
        && strstr(path, knobs->starved == 1 ? ".frm" : ".ibd");
    return is_starved && fails_with(ENOSPC) ? -1 : REAL(openat64)(folder, path, flags, mode);
}

// And grows them with this.
int fallocate(int file, int mode, off_t offset, off_t length) {
    int is_starved = knobs->starved >= 3 && has_in_path(file, knobs->starved == 5 ? "/starved.ibd" : "/synod/FTS_");
    if (is_starved && knobs->starved == 4) knobs->starved = 0;
    return is_starved && fails_with(ENOSPC) ? -1 : REAL(fallocate)(file, mode, offset, length);
}

int ftruncate(int file, off_t size) { return crash_point(), REAL(ftruncate)(file, size); }
int ftruncate64(int file, off64_t size) { return ftruncate(file, size); }
int rename(const char *from, const char *to) {
    if (strstr(to, "/spare")) removal_point(from);
    return crash_point(), REAL(rename)(from, to);
}
int unlink(const char *path) { return crash_point(), REAL(unlink)(path); }
int unlinkat(int folder, const char *path, int flags) {
    return removal_point(path), crash_point(), REAL(unlinkat)(folder, path, flags);
}
