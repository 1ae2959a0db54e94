/* Skipped indices, single values and allreduce from C, on three ranks. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *pairs;
    coscatter_pattern *pattern;
    coscatter_result *result;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 3, 2, &pairs));
    int cells[] = {-1, 2, 3, 2}, row[] = {1, 10}, three[] = {1, 2, 3}, found[2];
    coscatter_options options = {.skip_outside = true, .single_value = true};
    OK(coscatter_scatter(world, pairs, COSCATTER_SUM, ALL(cells), ALL(row), &options, &result));
    OK(coscatter_read(result, (uint64_t[]){2}, 1, COSCATTER_I32, found, 2));
    EXPECT(found[0] == 6 && found[1] == 60);
    OK(coscatter_pattern_new_skipping(world, pairs, ALL(cells), 0, &pattern));
    OK(coscatter_pattern_scatter(pattern, COSCATTER_SUM, coscatter_array_of(row, 1), &options, &result));
    OK(coscatter_read(result, (uint64_t[]){2}, 1, COSCATTER_I32, found, 2));
    EXPECT(found[0] == 6 && found[1] == 6);
    EXPECT(coscatter_scatter(world, pairs, COSCATTER_SUM, ALL(cells), me.rank == 1 ? ALL(three) : ALL(row), &options, &result) ==
           COSCATTER_FAILED);
    EXPECT(last_failure().rank == 1);

    double mine[] = {(double[]){1e16, 1, -1e16}[me.rank], 2};
    EXPECT(coscatter_allreduce(world, COSCATTER_SUM, ALL(mine), me.rank == 2 ? NULL : mine, NULL) == COSCATTER_FAILED);
    EXPECT(last_failure().rank == 2 && mine[1] == 2);
    OK(coscatter_allreduce(world, COSCATTER_SUM, ALL(mine), mine, NULL));
    EXPECT(mine[0] == 1 && mine[1] == 6);
    OK(coscatter_close(world));
    puts("passed");
}
