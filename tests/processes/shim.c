// Sets a node's clock ahead by the number of seconds that the symbolic link CLOCK_AHEAD has for a target.
// Or it kills the node at its KILL_AT'th sync. The file SYNCS
// counts those, also across a change of binary, but for those whose paths contain UNCOUNTED. Nor does
// it count those of files without a name, which no kill can leave behind: a probe's scratch copy is one.
// Or, while the symbolic link HUNG exists, it holds up the syncs of paths that contain its target.
// Or, while the file UNREADABLE exists, it fails the reads of the archive's packs, or of those whose paths contain UNREADABLE_IN.
// Or it kills the node once a store has committed a key that contains the target of the symbolic link KILL_AFTER.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    char seconds[32] = "";
    if (clock == CLOCK_REALTIME && getenv("CLOCK_AHEAD") && readlink(getenv("CLOCK_AHEAD"), seconds, 31) > 0)
        time->tv_sec += atol(seconds);
    return result;
}

// How many syncs of its index the marked commit still needs.
static __thread int syncs_left;

static int has_path(int descriptor, const char *folder, const char *name) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder) && strstr(path, name);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    static ssize_t (*real)(int, const void *, size_t, off64_t);
    if (!real) real = dlsym(RTLD_NEXT, "pwrite64");
    char key[256] = "";
    if (getenv("KILL_AFTER") && !syncs_left && readlink(getenv("KILL_AFTER"), key, sizeof key - 1) > 0
        && memmem(buffer, length, key, strlen(key)) && has_path(descriptor, "/data/", "/index"))
        syncs_left = 2;
    return real(descriptor, buffer, length, offset);
}

static int count(const char *call, int descriptor) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    char part[256] = "";
    while (getenv("HUNG") && readlink(getenv("HUNG"), part, sizeof part - 1) > 0
           && readlink(link, path, sizeof path - 1) > 0 && strstr(path, part))
        usleep(50000);
    if (getenv("KILL_AT") && readlink(link, path, sizeof path - 1) > 0 && !strstr(path, getenv("UNCOUNTED"))
        && !strstr(path, " (deleted)")) {
        FILE *syncs = fopen(getenv("SYNCS"), "a");
        fputc('.', syncs);
        fflush(syncs);
        if (ftell(syncs) >= atol(getenv("KILL_AT"))) raise(SIGKILL);
        fclose(syncs);
    }
    int result = ((int (*)(int))dlsym(RTLD_NEXT, call))(descriptor);
    if (syncs_left && !--syncs_left) raise(SIGKILL);
    return result;
}

int fsync(int descriptor) { return count("fsync", descriptor); }
int fdatasync(int descriptor) { return count("fdatasync", descriptor); }

ssize_t read(int descriptor, void *buffer, size_t length) {
    static ssize_t (*real)(int, void *, size_t);
    if (!real) real = dlsym(RTLD_NEXT, "read");
    const char *folder = getenv("UNREADABLE_IN") ? getenv("UNREADABLE_IN") : "/archive/";
    if (getenv("UNREADABLE") && !access(getenv("UNREADABLE"), F_OK) && has_path(descriptor, folder, ".pack"))
        return errno = EIO, -1;
    return real(descriptor, buffer, length);
}
