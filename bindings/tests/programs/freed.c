/* Says by how many KiB a rank's resident size passes its bound, once it has freed many small results.
 * The arguments are their number, their cells, and of how many one stays. */
#include "expect.h"

enum { MOST = 15000 };
static uint64_t cells[MOST];
static double values[MOST];
static coscatter_result *results[MOST];

static long resident_kib(void) {
    long pages = 0;
    FILE *counts = fopen("/proc/self/statm", "r");
    if (fscanf(counts, "%*d %ld", &pages) != 1) abort();
    fclose(counts);
    return pages * 4;
}

int main(int count, char **words) {
    if (count != 4) abort();
    int made = atoi(words[1]), size = atoi(words[2]), spacing = atoi(words[3]);
    for (int at = 0; at < size; at++) cells[at] = at, values[at] = 1;
    long before = resident_kib();
    coscatter_world *world;
    coscatter_layout *layout;
    uint64_t bound;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, size, 1, &layout));
    OK(coscatter_memory_bound(world, layout, &bound));
    for (int at = 0; at < made; at++)
        OK(coscatter_scatter(world, layout, COSCATTER_SUM, coscatter_array_of(cells, size),
                             coscatter_array_of(values, size), NULL, &results[at]));
    /* The few that stay take up to 2.4 MB, and keep the heap from shrinking at its ends. */
    for (int at = 0; at < made; at++)
        if (at % spacing) coscatter_result_free(results[at]);
    printf("over by %ld\n", resident_kib() - before - (long)(bound >> 10));
    OK(coscatter_close(world));
}
