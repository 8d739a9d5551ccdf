// Preloaded into the nodes, this holds one thread just before a chosen operation on a group's files. The others go on. See stages.py.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

enum { IDLE, ARMED, COUNTING, HOLDING };

// It is armed with a kind of file, and counts operations from the one that creates such a file.
struct trap {
    atomic_int state, operations_left;
    char kind[24], stage[96];
};

// Each node's is a file that is named after its directory.
static struct trap *trap_of(const char *path, const char *group) {
    static struct trap *_Atomic trap;
    if (!trap) {
        char name[4096];
        snprintf(name, sizeof name, "%.*s.trap", (int)(group - path), path);
        int file = REAL(open64)(name, O_RDWR);
        if (file < 0) return NULL;
        trap = mmap(NULL, sizeof *trap, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        close(file);
    }
    return trap;
}

static const char *kind_of(const char *path) {
    const char *name = strrchr(path, '/') + 1, *dot = strchr(name, '.');
    if (strstr(path, "/copy/")) return "copy";
    if (!strncmp(name, "pin-", 4)) return "pin";
    if (!strncmp(name, "manifest", 8) || !dot) return strncmp(name, "manifest", 8) ? "folder" : "manifest";
    char rows[4096];
    snprintf(rows, sizeof rows, "%.*s.rows", (int)(dot - path), path);
    return !strcmp(dot, ".terms") && access(rows, F_OK) ? "slab" : dot + 1;
}

static void before(const char *operation, const char *path) {
    const char *group = strstr(path, "/group-");
    struct trap *trap = group && (strstr(group, "/store") || strstr(group, "/copy")) ? trap_of(path, group) : NULL;
    if (!trap || trap->state == IDLE) return;
    const char *kind = kind_of(path);
    if (!strcmp(operation, "create") && !strcmp(kind, trap->kind)) atomic_compare_exchange_strong(&trap->state, &(int){ARMED}, COUNTING);
    if (trap->state != COUNTING || trap->operations_left--) return;
    snprintf(trap->stage, sizeof trap->stage, "%s: %s %s", trap->kind, operation, kind);
    for (trap->state = HOLDING; trap->state == HOLDING;) usleep(2000);
}

static void before_sync(int file) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) before("sync", path);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (flags & O_CREAT) before("create", path);
    return REAL(open64)(path, flags, mode);
}

int fsync(int file) { return before_sync(file), REAL(fsync)(file); }
int fdatasync(int file) { return before_sync(file), REAL(fdatasync)(file); }
int rename(const char *from, const char *to) { return before("rename", from), REAL(rename)(from, to); }

int unlink(const char *path) {
    if (!access(path, F_OK)) before("remove", path);
    return REAL(unlink)(path);
}
