/* Says by how many KiB a rank's peak resident size passes its bound, in sums of widely spread values into small blocks. */
#include "expect.h"
#include <math.h>

enum { WRITES = 1000000, BLOCK = 2000, BINADES = 2000 };
static uint64_t cells[WRITES];
static double values[WRITES];

static long kib(const char *name) {
    char line[256];
    long value = -1;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status))
        if (!strncmp(line, name, strlen(name))) value = atol(line + strlen(name));
    fclose(status);
    return value;
}

/* How much code a run makes resident depends on the kernel and on its cache. This is the most that it can be. */
static void touch_the_whole_library(void) {
    char line[4352], mode[5];
    unsigned long from, to, pages = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "/libcoscatter.so") && sscanf(line, "%lx-%lx %4s", &from, &to, mode) == 3 && mode[0] == 'r')
            for (; from < to; from += 4096, pages++) (void)*(volatile char *)from;
    fclose(maps);
    EXPECT(pages > 0);
}

int main(void) {
    memset(cells, 1, sizeof cells), memset(values, 1, sizeof values);
    long before = kib("VmRSS:");
    touch_the_whole_library();
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_world_info me;
    uint64_t bound;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, BLOCK * me.size, 1, &layout));
    OK(coscatter_memory_bound(world, layout, &bound));
    srand48(me.rank);
    for (int step = 0; step < 6; step++) {
        for (int at = 0; at < WRITES; at++) {
            cells[at] = lrand48() % (BLOCK * me.size);
            values[at] = ldexp(drand48() - 0.5, lrand48() % BINADES - BINADES / 2);
        }
        coscatter_result *result;
        OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &result));
        coscatter_result_free(result);
    }
    printf("over by %ld\n", kib("VmHWM:") - before - (long)(bound >> 10));
    OK(coscatter_close(world));
}
