/* Preloaded, it refuses memory with no limit that could be read: as a kernel does under strict overcommit, or once another
 * thread has taken the last address space. glibc's malloc does not come this way, so the program itself keeps its memory. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LARGE_BYTES (256 << 10)

static atomic_bool is_scarce, is_gone;
static atomic_long left;

/* So many more large mappings succeed. From the next on, all fail. */
void refuse_after(long mappings) {
    left = mappings;
    is_gone = false;
    is_scarce = true;
}

/* Says whether any was refused. */
bool stop_refusing(void) {
    is_scarce = false;
    return is_gone;
}

static bool refuses(size_t bytes) {
    if (is_scarce && bytes >= LARGE_BYTES && left-- <= 0) is_gone = true;
    if (!is_scarce || !is_gone) return false;
    errno = ENOMEM;
    return true;
}

void *mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset) {
    if ((flags & MAP_ANONYMOUS) && refuses(bytes)) return MAP_FAILED;
    return (void *)syscall(SYS_mmap, at, bytes, access, flags, file, offset);
}

void *mremap(void *at, size_t old_bytes, size_t bytes, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    void *to = flags & MREMAP_FIXED ? va_arg(rest, void *) : NULL;
    va_end(rest);
    if (bytes > old_bytes && refuses(bytes)) return MAP_FAILED;
    return (void *)syscall(SYS_mremap, at, old_bytes, bytes, flags, to);
}
