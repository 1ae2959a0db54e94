/* Several boxes a rank from C, on three ranks. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *learnt, *known;
    coscatter_grid grid = {.dimensions = 2, .shape = {6, 2}, .order = COSCATTER_ORDER_C};
    coscatter_box boxes[] = {{{5, 0}, {6, 2}}, {{0, 0}, {1, 1}}, {{2, 0}, {3, 2}}};
    int counts[] = {2, 0, 1}, block[] = {1, 2, 3}, cells[] = {0, 0, 2, 1, 5, 0}, found[3];
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    EXPECT(coscatter_layout_counted_boxes(&grid, boxes, counts, 3, false, &known) == COSCATTER_USAGE);
    OK(coscatter_layout_counted_boxes(&grid, boxes, counts, 3, true, &known));
    OK(coscatter_layout_grid_boxes(world, &grid, boxes + me.rank, counts[me.rank], true, &learnt));
    size_t owned = (size_t[]){3, 0, 2}[me.rank];
    OK(coscatter_gather(world, me.rank ? known : learnt, coscatter_array_of(block, owned), ALL(cells), found, 3, NULL));
    EXPECT(found[0] == 3 && found[1] == 2 && found[2] == 1);
    OK(coscatter_close(world));
    puts("passed");
}
