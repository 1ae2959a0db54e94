/* threadless close | join: a program that has no room for one more thread. */
#define _GNU_SOURCE
#include <coscatter.h>
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

typedef int create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);
static create *the_c_librarys;
static atomic_bool is_at_limit;

/* Root has no `ulimit -u`. */
int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*body)(void *), void *argument) {
    return is_at_limit ? EAGAIN : the_c_librarys(thread, attributes, body, argument);
}

static void join_with(rlim_t spare_kib) {
    rlim_t pages;
    coscatter_world *world;
    coscatter_layout *layout; /* It sets up the library's heap. */
    FILE *file = fopen("/proc/self/statm", "r");
    if (coscatter_layout_ranges((uint64_t[]){0, 4}, 1, 1, &layout) || fscanf(file, "%lu", &pages) != 1) abort();
    rlim_t bytes = pages * getpagesize() + (spare_kib << 10);
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    setrlimit(RLIMIT_AS, &(struct rlimit){bytes, bytes});
    _exit(coscatter_join(NULL, &world) ? 0 : 1);
}

int main(int count, char **words) {
    the_c_librarys = (create *)dlsym(RTLD_NEXT, "pthread_create");
    if (count != 2) return 2;
    if (!strcmp(words[1], "close")) {
        coscatter_world *world;
        if (coscatter_join(NULL, &world)) return puts(coscatter_last_error()), 1;
        is_at_limit = !strcmp(getenv("COSCATTER_RANK"), "1");
        if (coscatter_close(world)) return puts(coscatter_last_error()), 1;
    } else {
        for (int spare_kib = 2000; spare_kib < 2600; spare_kib += 4) {
            int status;
            if (!fork()) join_with(spare_kib);
            if (wait(&status) < 0 || status) return printf("status %d with %d KiB\n", status, spare_kib), 1;
        }
    }
    puts("passed");
}
