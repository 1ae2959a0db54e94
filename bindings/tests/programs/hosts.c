/* Programs that are unusual hosts for a library. */
#define _GNU_SOURCE
#include "expect.h"
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

static void rounds_commit(void) {
    coscatter_world *world;
    coscatter_world_info info;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &info));
    for (int round = 0; round < 50; round++) EXPECT(sum_over(world, round) == (double)round * info.size);
    OK(coscatter_close(world));
    coscatter_world_free(world);
}

static void *in_a_thread(void *unused) {
    rounds_commit();
    return unused;
}

static void a_small_stack_is_enough(void) {
    pthread_attr_t attributes;
    pthread_t thread;
    pthread_attr_init(&attributes);
    size_t least = sysconf(_SC_THREAD_STACK_MIN);
    EXPECT(!pthread_attr_setstacksize(&attributes, least > 32 << 10 ? least : 32 << 10));
    EXPECT(!pthread_create(&thread, &attributes, in_a_thread, NULL) && !pthread_join(thread, NULL));
}

static coscatter_world *coroutines_world;
static void brief_rounds(void) {
    coscatter_layout *layout;
    uint64_t cells[] = {0};
    double values[] = {1};
    OK(coscatter_layout_blocks(coroutines_world, 100, 1, &layout));
    for (int round = 0; round < 200; round++) {
        coscatter_result *result;
        OK(coscatter_scatter(coroutines_world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &result));
        coscatter_result_free(result);
    }
    coscatter_layout_free(layout);
}

/* The stack is from a part of the heap that is younger than the first round. Only a turn of the engine would use half of it. */
static void a_coroutine_keeps_to_its_stack(void) {
    enum { BYTES = 32 << 10 };
    static ucontext_t back, coroutine;
    static char *volatile memory;
    OK(coscatter_join(NULL, &coroutines_world));
    brief_rounds();
    for (int n = 0; n < 100; n++) memory = malloc(2 * BYTES);
    memset(memory, 0x5a, 2 * BYTES);
    getcontext(&coroutine);
    coroutine.uc_stack = (stack_t){.ss_sp = memory + BYTES, .ss_size = BYTES};
    coroutine.uc_link = &back;
    makecontext(&coroutine, brief_rounds, 0);
    swapcontext(&back, &coroutine);
    for (int n = 0; n < BYTES + BYTES / 2; n++) EXPECT(memory[n] == 0x5a);
    OK(coscatter_close(coroutines_world));
}

/* As the hooks of an MPI library do, this hears of each munmap that goes through the C library. */
static _Atomic(const char *) watched;
static _Atomic int is_told;
int munmap(void *start, size_t bytes) {
    if ((char *)start <= watched && watched < (char *)start + bytes) is_told = 1;
    return syscall(SYS_munmap, start, bytes);
}

static void a_block_is_unmapped_by_way_of_the_c_library(void) {
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_result *result;
    coscatter_block block;
    uint64_t cells[] = {0};
    double values[] = {1};
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, 1 << 20, 1, &layout));
    OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &result));
    OK(coscatter_local(result, COSCATTER_F64, &block));
    watched = block.values;
    coscatter_result_free(result);
    OK(coscatter_close(world));
    coscatter_world_free(world);
    EXPECT(is_told);
}

/* The handler ends only when its own rank has answered another thread, which takes the engine. */
static coscatter_world *shared_world;
static coscatter_result *shared_result;
static pthread_t caller;
static _Atomic int entered, answered, is_over;
static void slow_handler(int signal) {
    (void)signal;
    entered++;
    while (answered < entered) usleep(100);
}

static void *signal_and_read(void *unused) {
    coscatter_commit commit;
    for (int nth = 1; nth <= 300; nth++) {
        usleep(300 + nth);
        pthread_kill(caller, SIGUSR1);
        while (entered < nth) usleep(100);
        coscatter_outcome(shared_world, 1, 1000, &commit); /* It may say that the round is forgotten. */
        answered++;
    }
    is_over = 1;
    return unused;
}

static void a_signal_handler_does_not_stop_the_engine(void) {
    pthread_t thread;
    coscatter_layout *layout;
    uint64_t cells[] = {0};
    double values[] = {1};
    OK(coscatter_join(NULL, &shared_world));
    OK(coscatter_layout_blocks(shared_world, 1, 1, &layout));
    EXPECT(sum_over(shared_world, 1) == 1);
    caller = pthread_self();
    signal(SIGUSR1, slow_handler);
    EXPECT(!pthread_create(&thread, NULL, signal_and_read, NULL));
    while (!is_over) {
        OK(coscatter_scatter(shared_world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &shared_result));
        coscatter_result_free(shared_result);
    }
    EXPECT(!pthread_join(thread, NULL));
    OK(coscatter_close(shared_world));
}

static void a_full_stderr_holds_up_no_round(void) {
    int ends[2];
    EXPECT(!pipe2(ends, O_NONBLOCK));
    while (write(ends[1], "", 1) == 1) continue;
    EXPECT(!fcntl(ends[1], F_SETFL, 0) && dup2(ends[1], 2) == 2);
    setenv("COSCATTER_LOG", "debug", 1);
    rounds_commit();
}

#ifdef THREAD_LOCAL_BYTES
_Thread_local volatile char scratch[THREAD_LOCAL_BYTES];
#endif

int main(int argc, char **argv) {
    EXPECT(argc == 2);
    CASE(rounds_commit)
    CASE(a_small_stack_is_enough)
    CASE(a_coroutine_keeps_to_its_stack)
    CASE(a_block_is_unmapped_by_way_of_the_c_library)
    CASE(a_signal_handler_does_not_stop_the_engine)
    CASE(a_full_stderr_holds_up_no_round)
}
