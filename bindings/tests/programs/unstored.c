/* Scatters that ask not to be stored, on three ranks. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_result *kept, *result;
    uint64_t cells[] = {0, 1, 2};
    double masses[] = {0.5, 0.5, 0.5}, mine, far;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, 3, 1, &layout));
    OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(masses), NULL, &kept));
    for (int step = 0; step < 10; step++) {
        coscatter_options options = {.unstored = true, .out = &mine, .out_count = 1};
        masses[0] = masses[1] = masses[2] = step;
        OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(masses), &options, &result));
        EXPECT(mine == 3 * step);
        EXPECT(coscatter_read(result, cells, 1, COSCATTER_F64, &far, 1) == COSCATTER_USAGE);
        SAYS("not stored");
        coscatter_result_free(result);
    }
    OK(coscatter_read(kept, cells, 1, COSCATTER_F64, &far, 1));
    EXPECT(far == 1.5);
    OK(coscatter_close(world));
    puts("passed");
}
