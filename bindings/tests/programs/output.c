/* Scatters into an array of the caller's, on three ranks. */
#include "expect.h"
#include <complex.h>

static int cells[] = {0, 2, 4};
static double masses[] = {1, 2, 3};

static int make(void *context, size_t start, size_t end, coscatter_chunk *chunk) {
    (void)context;
    return coscatter_chunk_add(chunk, coscatter_array_of(cells + start, end - start), coscatter_array_of(masses + start, end - start));
}

static coscatter_status scatter(int way, coscatter_world *world, coscatter_layout *layout, const coscatter_options *options,
                                coscatter_result **result) {
    coscatter_pending *pending;
    coscatter_pattern *pattern;
    if (way == 0) return coscatter_scatter(world, layout, COSCATTER_SUM, ALL(cells), ALL(masses), options, result);
    if (way == 1) return coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, 3, make, NULL, options, result);
    if (way == 2) {
        OK(coscatter_begin(world, layout, COSCATTER_SUM, ALL(cells), ALL(masses), options, &pending));
        return coscatter_wait(&pending, 0, result);
    }
    OK(coscatter_pattern_new(world, layout, ALL(cells), 0, &pattern));
    coscatter_status status = coscatter_pattern_scatter(pattern, COSCATTER_SUM, ALL(masses), options, result);
    return coscatter_pattern_free(pattern), status;
}

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_result *result, *next;
    coscatter_block block;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 6, 1, &layout));

    for (int way = 0; way < 4; way++) {
        double out[] = {7, 7, 7}, fill = -1;
        coscatter_options options = {.fill = &fill, .out = out, .out_count = me.rank == 1 ? 3 : 2};
        EXPECT(scatter(way, world, layout, &options, &result) == COSCATTER_FAILED);
        options.out_count = 2, cells[2] = me.rank == 2 ? 6 : 4;
        EXPECT(scatter(way, world, layout, &options, &result) == COSCATTER_FAILED);
        EXPECT(out[0] == 7 && out[1] == 7);
        cells[2] = 4;
        OK(scatter(way, world, layout, &options, &result));
        EXPECT(out[0] == 3 * (me.rank + 1) && out[1] == -1 && out[2] == 7);
        out[0] = 0;
        OK(coscatter_local(result, COSCATTER_F64, &block));
        EXPECT(*(const double *)block.values == 3 * (me.rank + 1));
        if (me.rank == 0) options.out = (void *)block.values;
        EXPECT(scatter(0, world, layout, &options, &next) == COSCATTER_FAILED);
        SAYS("`out` is a result's own block");
        coscatter_result_free(result);
    }

    /* The output may be the input. */
    double complex waves[] = {1 + I, 2 + I};
    int swapped[] = {2 * me.rank + 1, 2 * me.rank};
    OK(coscatter_scatter(world, layout, COSCATTER_SUM, ALL(swapped), ALL(waves), &(coscatter_options){.out = waves, .out_count = 2}, &result));
    EXPECT(waves[0] == 2 + I && waves[1] == 1 + I);
    OK(coscatter_close(world));
    puts("passed");
}
