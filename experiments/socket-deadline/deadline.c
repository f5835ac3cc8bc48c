// Has the kernel close a socket for writing at a deadline, even if this process is not running then.
//
// The timer's signal goes to the thread that writes. So when that thread next runs, the handler comes before
// its next instruction, wherever it was paused.
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdint.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifndef sigev_notify_thread_id  // Older glibc has the field, but not its name.
#define sigev_notify_thread_id _sigev_un._tid
#endif

static void shut(int signal, siginfo_t *info, void *context) {
    (void)signal, (void)context;
    const int interrupted = errno;
    if (info->si_code == SI_TIMER) shutdown(info->si_value.sival_int, SHUT_WR);
    errno = interrupted;
}

int64_t deadline_clear(int64_t timer) { return syscall(SYS_timer_delete, (int)timer); }

// `at_ns` is of the monotonic clock. Returns a timer, or minus an error number.
int64_t deadline_set(int64_t socket, int64_t at_ns) {
    const struct sigaction action = {.sa_sigaction = shut, .sa_flags = SA_SIGINFO | SA_RESTART};
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = (int)socket};
    event.sigev_notify_thread_id = (pid_t)syscall(SYS_gettid);
    const struct itimerspec when = {.it_value = {at_ns / 1000000000, at_ns % 1000000000}};
    int timer;
    if (sigaction(SIGRTMIN, &action, NULL) || syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer)) return -errno;
    if (!syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &when, NULL)) return timer;
    const int error = errno;
    deadline_clear(timer);
    return -error;
}
