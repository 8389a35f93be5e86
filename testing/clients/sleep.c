// Preloaded, this holds the monotonic clock back by the seconds in the file $SLEPT, as a machine's sleep does.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *slept;

__attribute__((constructor)) static void map_file(void) {
    slept = mmap(NULL, sizeof *slept, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = (int)syscall(SYS_clock_gettime, clock, time);
    if (slept && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW)) {
        time->tv_sec -= *slept;
    }
    return result;
}
