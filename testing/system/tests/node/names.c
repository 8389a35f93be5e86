// Loaded into a node with LD_PRELOAD, this answers for names that end in `.test`, as the files in $NAMES say.
// The file of a name lists its IPv4 addresses. While the file `down` exists, look-ups hang. While `slow` does, they take
// the seconds that it says.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef int look_up(const char *, const char *, const struct addrinfo *, struct addrinfo **);

static FILE *open_entry(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("NAMES"), name);
    return fopen(path, "re");
}

static int has_entry(const char *name) {
    FILE *file = open_entry(name);
    return file && fclose(file) == 0;
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    look_up *usual = (look_up *)dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || !strstr(name, ".test")) return usual(name, service, hints, found);
    while (has_entry("down")) usleep(50000);
    FILE *slow = open_entry("slow");
    unsigned seconds;
    if (slow && fscanf(slow, "%u", &seconds) == 1) sleep(seconds);
    if (slow) fclose(slow);
    FILE *file = open_entry(name);
    if (!file) return EAI_NONAME;
    char address[64];
    struct addrinfo **end = found;
    while (fscanf(file, "%63s", address) == 1 && usual(address, service, hints, end) == 0) {
        while (*end) end = &(*end)->ai_next;
    }
    fclose(file);
    return end == found ? EAI_NONAME : 0;
}
