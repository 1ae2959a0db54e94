/* Accumulations from C, on three ranks. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_accumulation *writes;
    coscatter_result *result;
    uint64_t cell[] = {2};
    double terms[] = {1e100, 1, -1e100}, sum;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 3, 1, &layout));
    OK(coscatter_accumulate(world, layout, COSCATTER_SUM, COSCATTER_F64, NULL, &writes));
    for (int nth = 0; nth < 60000 * me.rank; nth++) OK(coscatter_accumulate_add(writes, ALL(cell), coscatter_array_of(terms + nth % 3, 1)));
    OK(coscatter_accumulate_finish(&writes, &result));
    OK(coscatter_read(result, cell, 1, COSCATTER_F64, &sum, 1));
    EXPECT(!writes && sum == 60000);

    OK(coscatter_accumulate(world, layout, COSCATTER_SUM, COSCATTER_F64, NULL, &writes));
    if (me.rank == 1) EXPECT(coscatter_accumulate_add(writes, ALL(cell), ALL(cell)) == COSCATTER_FAILED);
    EXPECT(coscatter_accumulate_finish(&writes, &result) == COSCATTER_FAILED && !writes && last_failure().rank == 1);
    SAYS("the round's type");
    OK(coscatter_accumulate(world, layout, COSCATTER_SUM, COSCATTER_F64, NULL, &writes));
    EXPECT((me.rank == 2 ? coscatter_accumulate_refuse(&writes, "no file") : coscatter_accumulate_finish(&writes, &result)) == COSCATTER_FAILED);
    SAYS("no file");

    OK(coscatter_accumulate(world, layout, COSCATTER_SUM, COSCATTER_F64, NULL, &writes));
#pragma omp parallel for num_threads(4)
    for (int nth = 0; nth < 300000; nth++) OK(coscatter_accumulate_add(writes, ALL(cell), coscatter_array_of(terms + nth % 3, 1)));
    OK(coscatter_accumulate_finish(&writes, &result));
    OK(coscatter_read(result, cell, 1, COSCATTER_F64, &sum, 1));
    EXPECT(sum == 300000);
    OK(coscatter_close(world));
    puts("passed");
}
