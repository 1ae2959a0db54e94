/* Moves 64 MB a rank by each call, and holds the peak of the resident size to the memory bound. */
#include "expect.h"

enum { COUNT = 8 << 20 };

static uint64_t status_bytes(const char *name) {
    char text[4096] = {0};
    FILE *file = fopen("/proc/self/status", "r");
    EXPECT(file && fread(text, 1, sizeof text - 1, file) && !fclose(file));
    return strtoull(strstr(text, name) + strlen(name), NULL, 10) << 10;
}

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_records arrived;
    uint64_t *items = malloc(8 * COUNT), bound;
    uint32_t *ranks = malloc(4 * COUNT);
    for (uint32_t at = 0; at < COUNT; at++) items[at] = at, ranks[at] = at % 4;
    uint64_t before = status_bytes("VmRSS:");
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 4, 1, &layout));
    OK(coscatter_memory_bound(world, layout, &bound));

    OK(coscatter_exchange(world, NULL, coscatter_array_of(ranks, COUNT), items, 8, NULL, &arrived));
    EXPECT(arrived.count == COUNT);
    for (uint64_t at = 0; at < COUNT; at++) EXPECT(((uint64_t *)arrived.items)[at] == at % (COUNT / 4) * 4 + me.rank);
    coscatter_records_free(&arrived);
    OK(coscatter_allgather_items(world, items, COUNT / 4, 8, NULL, &arrived));
    for (uint64_t at = 0; at < COUNT; at++) EXPECT(((uint64_t *)arrived.items)[at] == at % (COUNT / 4));
    coscatter_records_free(&arrived);
    if (me.rank != 1) memset(items, 0, 8 * COUNT);
    OK(coscatter_broadcast(world, 1, items, 8 * COUNT, NULL));
    for (uint64_t at = 0; at < COUNT; at++) EXPECT(items[at] == at);

    uint64_t grown = status_bytes("VmHWM:") - before - 8 * COUNT;
    printf("grew by %lu of %lu bytes\n", (unsigned long)grown, (unsigned long)bound);
    EXPECT(grown <= bound);
    OK(coscatter_close(world));
    puts("passed");
}
