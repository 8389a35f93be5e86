// Loaded into a node with LD_PRELOAD, this gives it a wrong wall clock or a slow read when a test says so.
// The test writes its orders to the file $MISHAPS/PID.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct orders {
    _Atomic int64_t clock_ahead_s;
    // The next read by a lane takes this long, and sets it to zero.
    _Atomic int64_t stall_s;
};

static struct orders none, *orders = &none;

__attribute__((constructor)) static void listen_for_orders(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("MISHAPS"), getpid());
    int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(file, sizeof *orders) != 0) abort();
    struct orders *shared = mmap(NULL, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared == MAP_FAILED) abort();
    orders = shared;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *reading) {
    if (syscall(SYS_clock_gettime, clock, reading) != 0) return -1;
    if (clock == CLOCK_REALTIME) reading->tv_sec += orders->clock_ahead_s;
    return 0;
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t from) {
    char name[16] = "";
    if (orders->stall_s != 0 && prctl(PR_GET_NAME, name) == 0 && strstr(name, "lane-") == name) {
        sleep(atomic_exchange(&orders->stall_s, 0));
    }
    return syscall(SYS_pread64, file, bytes, length, from);
}
