/* Signal handlers that interrupt the allocator, and so keep the lock of the caller's arena. It needs glibc. */
#define _GNU_SOURCE
#include "expect.h"
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#define WRITES 1000000
static uint64_t cells[WRITES];
static double values[WRITES];

/* These count the allocations of a watched thread that a signal could interrupt. */
static _Thread_local volatile int is_watched, allocations, exposed, is_main;
static _Atomic int calls_of_other_threads;
void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t), __libc_free(void *);
static void note(void) {
    sigset_t blocked;
    calls_of_other_threads += !is_main;
    if (!is_watched) return;
    pthread_sigmask(SIG_BLOCK, NULL, &blocked);
    allocations++;
    exposed += !sigismember(&blocked, SIGUSR1);
}
void *malloc(size_t bytes) { return note(), __libc_malloc(bytes); }
void *calloc(size_t count, size_t bytes) { return note(), __libc_calloc(count, bytes); }
void free(void *old) {
    if (old) note(), __libc_free(old);
}
void *realloc(void *old, size_t bytes) { return note(), __libc_realloc(old, bytes); }

static int add(void *unused, size_t start, size_t end, coscatter_chunk *out) {
    (void)unused;
    is_watched = 1;
    int status = coscatter_chunk_add(out, coscatter_array_of(cells + start, end - start),
                                     coscatter_array_of(values + start, end - start));
    is_watched = 0;
    return status;
}

static void no_handler_runs_while_a_chunk_allocates(void) {
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_result *result;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, 10, 1, &layout));
    OK(coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, WRITES, add, NULL, NULL, &result));
    EXPECT(allocations == 0);
    OK(coscatter_close(world));
}

/* The stores are on disk, and are looked over once a second. */
static void the_librarys_threads_need_no_malloc(void) {
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_result *result;
    is_main = 1;
    for (size_t at = 0; at < WRITES; at++) cells[at] = at * 7919 % WRITES;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, WRITES, 1, &layout));
    sum_over(world, 1);
    calls_of_other_threads = 0;
    for (int step = 0; step < 6; step++) {
        OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &result));
        OK(coscatter_read(result, cells, WRITES, COSCATTER_F64, values, WRITES));
        coscatter_result_free(result);
        usleep(200000);
    }
    EXPECT(calls_of_other_threads == 0);
    OK(coscatter_close(world));
}

static pthread_mutex_t programs_lock = PTHREAD_MUTEX_INITIALIZER;
static _Atomic int has_forked_enough;
static void take(void) { pthread_mutex_lock(&programs_lock); }
static void give(void) { pthread_mutex_unlock(&programs_lock); }
static void allocate(void) {
    coscatter_layout *layout;
    OK(coscatter_layout_ranges((uint64_t[]){0, 4, 9}, 2, 1, &layout));
    coscatter_layout_free(layout);
}
static void *keep_allocating(void *is_locking) {
    while (!has_forked_enough) is_locking ? (take(), allocate(), give(), (void)usleep(50)) : allocate();
    return NULL;
}

/* The program's handlers are older than the library's. Some children find the heap's lock held. */
static void the_programs_fork_handlers_may_allocate(void) {
    pthread_t threads[2];
    pthread_atfork(take, give, allocate);
    allocate();
    for (size_t nth = 0; nth < 2; nth++) pthread_create(&threads[nth], NULL, keep_allocating, (void *)nth);
    for (int nth = 0, status; nth < 500; nth++) {
        pid_t child = fork();
        if (!child) allocate(), _exit(0);
        EXPECT(waitpid(child, &status, 0) == child && status == 0);
    }
    has_forked_enough = 1;
    for (int nth = 0; nth < 2; nth++) pthread_join(threads[nth], NULL);
}

static void tell(const char *name) { close(creat(name, 0600)); }
static void await(const char *name) {
    for (int tries = 0; tries < 6000 && access(name, F_OK); tries++) usleep(10000);
}

static void slow_handler(int signal) {
    (void)signal;
    tell("interrupted");
    await("decided");
}

/* `malloc_stats` prints while it holds an arena's lock. */
static ssize_t interrupt(void *unused, const char *text, size_t bytes) {
    (void)unused, (void)text;
    raise(SIGUSR1);
    return bytes;
}

/* Rank 1 has begun a round when a handler interrupts its allocator. Rank 0 says how the round ended. */
static void a_round_goes_on_while_a_handler_interrupts_the_allocator(void) {
    coscatter_world *world;
    coscatter_world_info info;
    coscatter_layout *layout;
    coscatter_pending *pending;
    coscatter_result *result;
    for (size_t at = 0; at < WRITES; at++) cells[at] = at;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &info));
    OK(coscatter_layout_blocks(world, WRITES, 1, &layout));
    if (info.rank != 1) await("interrupted");
    OK(coscatter_begin(world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &pending));
    if (info.rank == 1) {
        FILE *usual = stderr;
        signal(SIGUSR1, slow_handler);
        stderr = fopencookie(NULL, "w", (cookie_io_functions_t){.write = interrupt});
        setvbuf(stderr, NULL, _IONBF, 0);
        malloc_stats();
        stderr = usual;
    } else if (info.rank == 0) {
        printf("the round: %s\n", coscatter_wait(&pending, 0, &result) ? coscatter_last_error() : "committed");
        tell("decided");
    }
    await("decided");
}

int main(int argc, char **argv) {
    EXPECT(argc == 2);
    CASE(no_handler_runs_while_a_chunk_allocates)
    CASE(the_librarys_threads_need_no_malloc)
    CASE(the_programs_fork_handlers_may_allocate)
    CASE(a_round_goes_on_while_a_handler_interrupts_the_allocator)
}
