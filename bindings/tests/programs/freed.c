/* Says by how many KiB a rank's resident size passes its bound, once it has freed many small results. */
#include "expect.h"

enum { RESULTS = 1000, CELLS = 15000 };
static uint64_t cells[CELLS];
static double values[CELLS];
static coscatter_result *results[RESULTS];

static long resident_kib(void) {
    long pages = 0;
    FILE *counts = fopen("/proc/self/statm", "r");
    if (fscanf(counts, "%*d %ld", &pages) != 1) abort();
    fclose(counts);
    return pages * 4;
}

int main(void) {
    for (int at = 0; at < CELLS; at++) cells[at] = at, values[at] = 1;
    long before = resident_kib();
    coscatter_world *world;
    coscatter_layout *layout;
    uint64_t bound;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, CELLS, 1, &layout));
    OK(coscatter_memory_bound(world, layout, &bound));
    for (int at = 0; at < RESULTS; at++)
        OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &results[at]));
    /* The few that stay take 2.4 MB, and keep the heap from shrinking at its ends. */
    for (int at = 0; at < RESULTS; at++)
        if (at % 50) coscatter_result_free(results[at]);
    printf("over by %ld\n", resident_kib() - before - (long)(bound >> 10));
    OK(coscatter_close(world));
}
