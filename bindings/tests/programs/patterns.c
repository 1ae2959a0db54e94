/* Patterns from C, on three ranks. */
#include "expect.h"
#include <complex.h>

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *nodes;
    coscatter_pattern *mesh, *bad;
    coscatter_result *result;
    coscatter_block block;
    size_t bytes, more_bytes;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 6, 1, &nodes));
    int cells[] = {6, 1 + me.rank, 6};
    OK(coscatter_pattern_new(world, nodes, ALL(cells), 1, &mesh));
    cells[1] = me.rank == 2 ? 7 : 1; /* The first pattern needs the array no more. */
    OK(coscatter_pattern_new(world, nodes, ALL(cells), 1, &bad));
    coscatter_layout_free(nodes);

    for (int step = 1; step <= 3; step++) {
        double forces[] = {step, 10 * step, 100 * step}, moved[3], fill = -1;
        OK(coscatter_pattern_scatter(mesh, COSCATTER_SUM, ALL(forces), &(coscatter_options){.fill = &fill}, &result));
        OK(coscatter_local(result, COSCATTER_F64, &block));
        const double *mine = block.values;
        EXPECT(block.first_index == 1 && (me.rank != 2 || mine[0] == -1));
        OK(coscatter_pattern_gather(mesh, coscatter_array_of(mine, block.count), moved, 3, NULL));
        EXPECT(moved[0] == 303 * step && moved[1] == 10 * step && moved[2] == moved[0]);
        coscatter_result_free(result);

        EXPECT(coscatter_pattern_scatter(bad, COSCATTER_SUM, ALL(forces), NULL, &result) == COSCATTER_FAILED);
        EXPECT(!result && last_failure().fault == COSCATTER_FAULT_BAD_INPUT && last_failure().rank == 2);
        SAYS("index 7 at position 1");
    }

    double complex waves[] = {1 + I, 2 + I, 4 + I};
    OK(coscatter_pattern_bytes(mesh, &bytes));
    OK(coscatter_pattern_scatter(mesh, COSCATTER_SUM, ALL(waves), NULL, &result));
    OK(coscatter_local(result, COSCATTER_F64_COMPLEX, &block));
    coscatter_array mine = coscatter_array_of((const double complex *)block.values, block.count);
    OK(coscatter_pattern_gather(mesh, mine, waves, 3, NULL));
    OK(coscatter_pattern_bytes(mesh, &more_bytes));
    EXPECT(waves[0] == 15 + 6 * I && waves[1] == 2 + I && more_bytes > bytes);

    EXPECT(coscatter_pattern_gather(mesh, mine, me.rank == 1 ? NULL : waves, 3, NULL) == COSCATTER_FAILED);
    EXPECT(last_failure().rank == 1);
    SAYS("`values` is NULL");
    coscatter_pattern_free(mesh), coscatter_pattern_free(bad);
    OK(coscatter_close(world));
    puts("passed");
}
