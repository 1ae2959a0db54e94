/* Grids from C, on four ranks: a 4 x 6 grid in C order, of which rank 2 owns nothing. */
#include "expect.h"
#include <complex.h>

static const coscatter_grid GRID = {.dimensions = 2, .shape = {4, 6}, .order = COSCATTER_ORDER_C, .periodic = {true}};
static const coscatter_box BOXES[] = {{{1, 2}, {4, 6}}, {{0, 0}, {4, 2}}, {{0}, {0}}, {{0, 2}, {1, 6}}};

static coscatter_world *world;
static coscatter_world_info me;

static void a_result_is_the_box(const coscatter_layout *layout) {
    int cells[24][2];
    double complex values[24], read[24]; /* Two numbers each, which strides must not count. */
    for (int n = 0; n < 24; n++) {
        cells[n][0] = 1 + n / 6 + 4 * (n % 5 - 2), cells[n][1] = 1 + n % 6;
        values[n] = 10 * (1 + n / 6) + (1 + n % 6) + I;
    }
    coscatter_result *result;
    coscatter_block block;
    coscatter_view view, from_zero;
    OK(coscatter_scatter(world, layout, COSCATTER_SUM, coscatter_array_of((int *)cells, 48), ALL(values),
                         &(coscatter_options){.first_index = 1}, &result));
    OK(coscatter_local(result, COSCATTER_F64_COMPLEX, &block));
    OK(coscatter_local_view(result, &view));
    OK(coscatter_layout_view(layout, me.rank, &from_zero));
    EXPECT(view.dimensions == 2 && view.order == COSCATTER_ORDER_C && view.end[2] == 1);
    EXPECT(from_zero.end[1] == BOXES[me.rank].end[1] && view.end[1] == from_zero.end[1] + 1);

    uint64_t cursor = 0, touched[2];
    size_t count, seen = 0;
    for (int64_t i = view.start[0]; i < view.end[0]; i++) {
        for (int64_t j = view.start[1]; j < view.end[1]; j++) {
            EXPECT(coscatter_position(&view, i, j, 0) == seen);
            EXPECT(((const double complex *)block.values)[seen++] == 4 * (10 * i + j + I));
            OK(coscatter_touched(result, &cursor, touched, COSCATTER_F64_COMPLEX, read, 1, &count));
            EXPECT(count == 1 && (int64_t)touched[0] == i && (int64_t)touched[1] == j && read[0] == 4 * (10 * i + j + I));
        }
    }
    EXPECT(seen == block.count);
    OK(coscatter_read(result, (const uint64_t[]){-5, 6, 1, 1}, 4, COSCATTER_F64_COMPLEX, read, 2));
    EXPECT(read[0] == 4 * (36 + I) && read[1] == 4 * (11 + I));
    EXPECT(coscatter_read(result, (const uint64_t[]){1, 7}, 2, COSCATTER_F64_COMPLEX, read, 1) == COSCATTER_USAGE);
    SAYS("index 7 on axis 1");
    coscatter_result_free(result);
}

static void fails_everywhere(const coscatter_grid *grid, const coscatter_box *box, const char *words) {
    coscatter_layout *layout;
    bool is_culprit = me.rank == 3;
    EXPECT(coscatter_layout_grid(world, is_culprit ? grid : &GRID, is_culprit ? box : &BOXES[me.rank], &layout) ==
           COSCATTER_FAILED);
    EXPECT(!layout && last_failure().fault == COSCATTER_FAULT_BAD_INPUT && last_failure().rank == 3);
    SAYS(words);
}

int main(void) {
    coscatter_layout *learnt, *known;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));

    fails_everywhere(&GRID, &(coscatter_box){{0, 1}, {1, 6}}, "ranks 1 and 3 overlap");
    fails_everywhere(&GRID, &(coscatter_box){{-1, 2}, {1, 6}}, "negative");
    fails_everywhere(&GRID, NULL, "`mine` is NULL");
    fails_everywhere(&(coscatter_grid){.dimensions = 4}, &BOXES[3], "1 to 3 dimensions");
    fails_everywhere(&(coscatter_grid){.dimensions = 2}, &BOXES[3], "not an order");
    EXPECT(coscatter_layout_boxes(&GRID, BOXES, 3, &known) == COSCATTER_USAGE);
    SAYS("gap at [0, 2]");

    OK(coscatter_layout_grid(world, &GRID, &BOXES[me.rank], &learnt));
    OK(coscatter_layout_boxes(&GRID, BOXES, 4, &known));
    a_result_is_the_box(me.rank % 2 ? learnt : known);
    OK(coscatter_close(world));
    puts("passed");
}
