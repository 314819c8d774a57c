// Raises SIGTERM as soon as the program has installed a handler for it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>

static void raise_if_handled(int number, sighandler_t handler) {
    if (number == SIGTERM && handler != SIG_DFL) raise(SIGTERM);
}

int sigaction(int number, const struct sigaction *action, struct sigaction *former) {
    int result = ((typeof(sigaction) *)dlsym(RTLD_NEXT, "sigaction"))(number, action, former);
    if (action) raise_if_handled(number, action->sa_handler);
    return result;
}

sighandler_t signal(int number, sighandler_t handler) {
    sighandler_t former = ((typeof(signal) *)dlsym(RTLD_NEXT, "signal"))(number, handler);
    raise_if_handled(number, handler);
    return former;
}
