// Loaded into a node with LD_PRELOAD, this gives it a wrong wall clock, a slow disk or lossy links when a test says so.
// The test writes its orders to the file $MISHAPS/PID.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct orders {
    _Atomic int64_t clock_ahead_s;
    // The next read by a lane takes this long, and sets it to zero.
    _Atomic int64_t stall_s;
    // Every flush takes this much longer.
    _Atomic int64_t flush_ms;
    // The kernel drops this share of the packets that come for the sockets that lanes read.
    _Atomic int64_t loss_percent;
    // The next read by a side job takes this long, and sets it to zero.
    _Atomic int64_t side_stall_s;
};

static struct orders none, *orders = &none;

// Fails every read that must not wait, as if nothing were cached. A node makes those without the C library.
static void empty_the_cache(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) abort();
}

__attribute__((constructor)) static void listen_for_orders(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("MISHAPS"), getpid());
    int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(file, sizeof *orders) != 0) abort();
    struct orders *shared = mmap(NULL, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared == MAP_FAILED) abort();
    orders = shared;
    // A node treats the clock that it starts with differently from a step, so this order can't wait for the file.
    const char *ahead_s = getenv("CLOCK_AHEAD_S");
    if (ahead_s != NULL) orders->clock_ahead_s = atoll(ahead_s);
    if (getenv("NOTHING_CACHED") != NULL) empty_the_cache();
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
    if (orders->side_stall_s != 0 && prctl(PR_GET_NAME, name) == 0 && strcmp(name, "loom-side-jobs") == 0) {
        sleep(atomic_exchange(&orders->side_stall_s, 0));
    }
    return syscall(SYS_pread64, file, bytes, length, from);
}

int fdatasync(int file) {
    if (orders->flush_ms != 0) usleep(orders->flush_ms * 1000);
    return syscall(SYS_fdatasync, file);
}

// The loss is real, and so is TCP's recovery from it. A socket's filter needs no privilege.
ssize_t recv(int socket, void *bytes, size_t length, int flags) {
    char name[16] = "";
    if (orders->loss_percent != 0 && prctl(PR_GET_NAME, name) == 0 && strstr(name, "lane-") == name) {
        struct sock_filter steps[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM),
            BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, UINT32_MAX / 100 * orders->loss_percent, 0, 1),
            BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
            BPF_STMT(BPF_RET | BPF_K, 0),
        };
        struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
        socklen_t attached = 0;
        getsockopt(socket, SOL_SOCKET, SO_GET_FILTER, NULL, &attached);
        if (attached == 0) setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
    }
    return syscall(SYS_recvfrom, socket, bytes, length, flags, NULL, NULL);
}
