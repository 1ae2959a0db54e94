/* Each start checks what the last one has left, whatever ranks that had, and adds a step. */
#include "expect.h"

enum { CELLS = 100 };

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_saved saved;
    coscatter_layout *layout;
    coscatter_result *result;
    coscatter_commit last;
    uint64_t cells[CELLS];
    double items[CELLS], values[CELLS];
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, CELLS, 1, &layout));
    OK(coscatter_last_checkpoint(world, &saved));
    for (int at = 0; at < CELLS; at++) items[at] = cells[at] = at;
    if (saved.round) {
        OK(coscatter_restore(world, saved.round, 0, items, CELLS, sizeof *items));
        OK(coscatter_open(world, saved.rounds[0].round, layout, COSCATTER_F64, &result));
        OK(coscatter_read(result, cells, CELLS, COSCATTER_F64, values, CELLS));
        for (int at = 0; at < CELLS; at++) EXPECT(values[at] == at + saved.tag && items[at] == values[at]);
    }
    for (int at = 0; at < CELLS; at++) items[at]++;
    size_t first = CELLS * me.rank / me.size, count = CELLS * (me.rank + 1) / me.size - first;
    OK(coscatter_scatter(world, layout, COSCATTER_SUM, coscatter_array_of(cells + first, count),
                         coscatter_array_of(items + first, count), NULL, &result));
    OK(coscatter_last_committed(world, &last));
    coscatter_options options = {.tag = saved.tag + 1};
    OK(coscatter_checkpoint(world, &last.round, 1, items + first, count, sizeof *items, &options));
    OK(coscatter_close(world));
    printf("after step %d\n", (int)saved.tag);
}
