/* What a callback gives and calls, on grids. For two ranks. */
#include <coscatter.h>
#include <stdio.h>
#include <string.h>

#include "expect.h"

static coscatter_world *world;
static coscatter_world_info me;
static coscatter_pending *earlier;
static const uint64_t HASH = (1ull << 63) + 1; /* 9 modulo 10, but 3 if it is taken as negative. */
static const double ONE = 1;

static int add_hash(void *context, size_t start, size_t end, coscatter_chunk *out) {
    (void)context, (void)start, (void)end;
    return coscatter_chunk_add(out, coscatter_array_of(&HASH, 1), coscatter_array_of(&ONE, 1));
}

static int add_halves(void *context, size_t start, size_t end, coscatter_chunk *out) {
    return add_hash(context, start, end, out) || add_hash(context, start, end, out);
}

static int wait_and_add(void *context, size_t start, size_t end, coscatter_chunk *out) {
    coscatter_result *result;
    EXPECT(coscatter_wait(&earlier, 0, &result) == COSCATTER_USAGE && earlier);
    return add_hash(context, start, end, out);
}

static coscatter_layout *ring(void) {
    coscatter_layout *layout;
    OK(coscatter_layout_even_grid(&(coscatter_grid){1, {10}, COSCATTER_ORDER_C, 1, {true}}, (int[]){2}, &layout));
    return layout;
}

static void a_vast_unsigned_index_wraps_as_in_a_scatter(void) {
    coscatter_result *sum;
    double got[2];
    OK(coscatter_scatter_from(world, ring(), COSCATTER_SUM, COSCATTER_F64, 1, add_hash, NULL, NULL, &sum));
    OK(coscatter_read(sum, (uint64_t[]){9}, 1, COSCATTER_F64, &got[0], 1));
    OK(coscatter_read_array(sum, coscatter_array_of(&HASH, 1), COSCATTER_F64, &got[1], 1));
    EXPECT(got[0] == 2 && got[1] == 2);
}

static void a_chunk_takes_no_half_cells(void) {
    coscatter_layout *layout;
    coscatter_result *sum;
    OK(coscatter_layout_even_grid(&(coscatter_grid){2, {4, 4}, COSCATTER_ORDER_C, 2, {true, true}}, (int[]){2, 1}, &layout));
    EXPECT(coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, 1, add_halves, NULL, NULL, &sum) == COSCATTER_FAILED);
}

static void ranks_that_differ_in_components_get_no_grid(void) {
    coscatter_layout *layout;
    coscatter_grid grid = {1, {4}, COSCATTER_ORDER_C, 1 + me.rank, {false}};
    EXPECT(coscatter_layout_grid(world, &grid, &(coscatter_box){{2 * me.rank}, {2 * me.rank + 2}}, &layout) == COSCATTER_FAILED);
    EXPECT(strstr(coscatter_last_error(), "components"));
}

static void a_wait_in_a_callback_is_refused_and_leaves_its_round_open(void) {
    coscatter_result *sum;
    OK(coscatter_begin(world, ring(), COSCATTER_SUM, coscatter_array_of(&HASH, 1), coscatter_array_of(&ONE, 1), NULL, &earlier));
    OK(coscatter_scatter_from(world, ring(), COSCATTER_SUM, COSCATTER_F64, 1, wait_and_add, NULL, NULL, &sum));
    OK(coscatter_wait(&earlier, 0, &sum));
}

int main(int argc, char **argv) {
    EXPECT(argc == 2);
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    CASE(a_vast_unsigned_index_wraps_as_in_a_scatter);
    CASE(a_chunk_takes_no_half_cells);
    CASE(ranks_that_differ_in_components_get_no_grid);
    CASE(a_wait_in_a_callback_is_refused_and_leaves_its_round_open);
    return coscatter_close(world);
}
