/* Deposits and interpolations from C, on three ranks, each of which has two rows of a 6 x 4 grid. */
#include "expect.h"
#include <fenv.h>

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *grid;
    coscatter_result *result;
    const coscatter_grid whole = {.dimensions = 2, .shape = {6, 4}, .order = COSCATTER_ORDER_C, .periodic = {true}};
    const coscatter_box boxes[] = {{{0, 0}, {2, 4}}, {{2, 0}, {4, 4}}, {{4, 0}, {6, 4}}};
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_boxes(&whole, boxes, 3, &grid));

    float positions[] = {2 * me.rank + 1.25f, 1.5f};
    double mass[] = {8}, block[8], back[1], again[1];
    coscatter_options options = {.out = block, .out_count = 8};
    OK(coscatter_deposit(world, grid, 1, ALL(positions), ALL(mass), &options, &result));
    EXPECT(!memcmp(block, (double[]){0, 1, 1, 0, 0, 3, 3, 0}, sizeof block));
    coscatter_result_free(result);
    OK(coscatter_interpolate(world, grid, 1, ALL(block), ALL(positions), back, 1, NULL));
    EXPECT(back[0] == 2.5);

    double inexact[] = {0.1, 1.7};
    OK(coscatter_interpolate(world, grid, 2, ALL(block), ALL(inexact), back, 1, NULL));
    fesetround(FE_UPWARD), feclearexcept(FE_ALL_EXCEPT);
    OK(coscatter_interpolate(world, grid, 2, ALL(block), ALL(inexact), again, 1, NULL));
    EXPECT(!fetestexcept(FE_ALL_EXCEPT) && again[0] == back[0]);
    fesetround(FE_TONEAREST);

    int whole_numbers[] = {1, 1};
    EXPECT(coscatter_deposit(world, grid, 1, me.rank ? ALL(positions) : ALL(whole_numbers), ALL(mass), NULL, &result) == COSCATTER_FAILED);
    SAYS("`positions` must be floats");
    EXPECT(coscatter_deposit(world, grid, 1, coscatter_array_of(positions, me.rank ? 2 : 1), ALL(mass), NULL, &result) == COSCATTER_FAILED);
    SAYS("has 2 numbers, but there are 1");
    EXPECT(coscatter_interpolate(world, grid, 1, ALL(block), ALL(positions), me.rank == 2 ? block : back, 1, NULL) == COSCATTER_FAILED);
    SAYS("overlaps");
    EXPECT(coscatter_interpolate(world, grid, 1, ALL(block), ALL(positions), back, me.rank != 1, NULL) == COSCATTER_FAILED);
    EXPECT(last_failure().rank == 1);
    SAYS("room for 0");
    OK(coscatter_close(world));
    puts("passed");
}
