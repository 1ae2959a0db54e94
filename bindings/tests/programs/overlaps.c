/* Arrays that overlap a result's block, or the output of an open round, in a world of one. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_pattern *pattern;
    coscatter_pending *writes, *reads;
    coscatter_result *result;
    coscatter_block block;
    int cells[] = {0, 1};
    double field[] = {1, 1}, twos[] = {2, 2};
    OK(coscatter_join(NULL, &world));
    OK(coscatter_layout_blocks(world, 2, 1, &layout));
    OK(coscatter_pattern_new(world, layout, ALL(cells), 0, &pattern));

    for (int way = 0; way < 2; way++) {
        OK(coscatter_begin(world, layout, COSCATTER_SUM, ALL(cells), ALL(twos), &(coscatter_options){.out = field, .out_count = 2}, &writes));
        if (way == 0) OK(coscatter_begin(world, layout, COSCATTER_SUM, ALL(cells), ALL(field), NULL, &reads));
        if (way == 1) OK(coscatter_pattern_begin(pattern, COSCATTER_SUM, ALL(field), NULL, &reads));
        OK(coscatter_wait(&writes, 0, &result));
        EXPECT(coscatter_wait(&reads, 0, &result) == COSCATTER_FAILED);
        SAYS("`values` is the `out` of an open round");
    }

    OK(coscatter_begin(world, layout, COSCATTER_SUM, coscatter_array_of(cells + 1, 1), coscatter_array_of(field, 1), NULL, &reads));
    OK(coscatter_wait(&reads, 0, &result));
    OK(coscatter_local(result, COSCATTER_F64, &block));
    uint64_t cursor = 0, touched[2];
    size_t count;
    EXPECT(coscatter_touched(result, &cursor, touched, COSCATTER_F64, (void *)block.values, 2, &count) == COSCATTER_USAGE);
    EXPECT(coscatter_touched(result, &cursor, (uint64_t *)block.values, COSCATTER_F64, field, 2, &count) == COSCATTER_USAGE);
    SAYS("`cells` is a result's own block");
    EXPECT(((const double *)block.values)[0] == 0 && ((const double *)block.values)[1] == 2);
    OK(coscatter_close(world));
    puts("passed");
}
