/* Each call on a thread that has never allocated, with so many KiB of address space left. It succeeds, or names the cause. */
#include "expect.h"
#include <pthread.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <unistd.h>

enum { CELLS = 200000 };
enum { READ, LOCAL, OPEN, STATUS, LAYOUT, SCATTER, BEGIN, GATHER, PATTERN, ON_DEMAND, CALLS };
static uint64_t cells[CELLS];
static double ones[CELLS], room[CELLS];
static coscatter_world *world;
static coscatter_layout *layout;
static coscatter_result *kept;
static coscatter_commit commit;
static sem_t squeezed;

static int add(void *unused, size_t start, size_t end, coscatter_chunk *out) {
    (void)unused;
    return coscatter_chunk_add(out, coscatter_array_of(cells + start, end - start), coscatter_array_of(ones + start, end - start));
}

static coscatter_status make(size_t call, coscatter_result **result) {
    coscatter_block block;
    coscatter_layout *other;
    coscatter_pending *pending;
    coscatter_pattern *pattern;
    static char text[1 << 16];
    size_t length;
    switch (call) {
    case READ: return coscatter_read(kept, cells, CELLS, COSCATTER_F64, room, CELLS);
    case LOCAL: return coscatter_local(kept, COSCATTER_F64, &block);
    case OPEN: return coscatter_open(world, commit.round, layout, COSCATTER_F64, result);
    case STATUS: return coscatter_status_json(world, text, sizeof text, &length);
    case LAYOUT: return coscatter_layout_blocks(world, 10, 1, &other);
    case SCATTER: return coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(ones), NULL, result);
    case BEGIN:
        OK(coscatter_begin(world, layout, COSCATTER_SUM, ALL(cells), ALL(ones), NULL, &pending));
        return coscatter_wait(&pending, 0, result);
    case GATHER: return coscatter_gather(world, layout, coscatter_array_of(ones, CELLS / 2), ALL(cells), room, CELLS, NULL);
    case PATTERN:
        OK(coscatter_pattern_new(world, layout, ALL(cells), 0, &pattern));
        return coscatter_pattern_scatter(pattern, COSCATTER_SUM, ALL(ones), NULL, result);
    default: return coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, CELLS, add, NULL, NULL, result);
    }
}

static void *judge(void *call) {
    coscatter_result *result = NULL;
    sem_wait(&squeezed);
    coscatter_status status = make((size_t)call, &result);
    EXPECT(!status || status == COSCATTER_NO_MEMORY || last_failure().fault == COSCATTER_FAULT_OUT_OF_MEMORY);
    if (!status && call == (void *)READ)
        for (int at = 0; at < CELLS; at++) EXPECT(room[at] == 2);
    coscatter_result_free(result);
    return NULL;
}

int main(int argc, char **argv) {
    coscatter_world_info me;
    struct rlimit before, limit;
    EXPECT(argc == 2 && !sem_init(&squeezed, 0, 0) && !getrlimit(RLIMIT_AS, &before));
    for (int at = 0; at < CELLS; at++) cells[at] = at * 7919 % CELLS, ones[at] = 1;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, CELLS, 1, &layout));
    for (size_t call = 0; call < CALLS; call++) {
        pthread_t thread;
        unsigned long pages;
        OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(ones), NULL, &kept));
        OK(coscatter_last_committed(world, &commit));
        EXPECT(!pthread_create(&thread, NULL, judge, (void *)call));
        FILE *counts = fopen("/proc/self/statm", "r");
        EXPECT(fscanf(counts, "%lu", &pages) == 1 && !fclose(counts));
        limit = (struct rlimit){pages * sysconf(_SC_PAGESIZE) + (atol(argv[1]) << 10), before.rlim_max};
        if (me.rank == 1) setrlimit(RLIMIT_AS, &limit);
        sem_post(&squeezed);
        pthread_join(thread, NULL);
        setrlimit(RLIMIT_AS, &before);
        coscatter_result_free(kept);
    }
    OK(coscatter_close(world));
    puts("passed");
}
