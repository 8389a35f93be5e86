// A slow link into the process: while the file $SLOW_FLAG exists, it receives about $SLOW_KB_S kilobytes a second.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

ssize_t recv(int file, void *buffer, size_t size, int flags) {
    static __typeof__(recv) *real;
    if (!real) real = dlsym(RTLD_NEXT, "recv");
    ssize_t bytes = real(file, buffer, size, flags);
    if (bytes > 0 && access(getenv("SLOW_FLAG"), F_OK) == 0) usleep(bytes * 1000 / atoi(getenv("SLOW_KB_S")));
    return bytes;
}
