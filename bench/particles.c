/* Times a deposit and an interpolation on one rank or more, beside the spelled-out scatter and gather.
 *
 *     particles PARTICLES SIDE DIMENSIONS ORDER COMPONENTS sorted|shuffled|dealt
 *
 * Each rank has a slab of SIDE cells along each axis. Its particles lie in that, by rows or in no order, or are dealt all over.
 * Times are the least of five, in ns a particle. */
#include <coscatter.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define CHECK(call) do { if ((call) != COSCATTER_OK) fprintf(stderr, "%s\n", coscatter_last_error()), exit(1); } while (0)
#define TIME(name, ...) do { \
        double least = INFINITY; \
        for (int turn = 0; turn < 5; turn++) { double began = now(); __VA_ARGS__; least = fmin(least, now() - began); } \
        if (me.rank == 0) printf("%s=%.1f ", name, least * 1e9 / n); \
    } while (0)

static size_t n;
static int side, dimensions, order, k, corners = 1;
static double *positions, *values, *back, *terms;
static int *cells;

static double now(void) {
    struct timespec t;
    return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec + 1e-9 * t.tv_nsec;
}

static inline int factors_of(double x, double *f) {
    double i = floor(order == 1 ? x : x + 0.5), d = x - i;
    if (order == 0) f[0] = 1;
    if (order == 1) f[0] = 1 - d, f[1] = d;
    if (order == 2) f[0] = 0.5 * (0.5 - d) * (0.5 - d), f[1] = 0.75 - d * d, f[2] = 0.5 * (0.5 + d) * (0.5 + d);
    return i - order / 2;
}

/* Runs the statement for each `cell` and `share` of each particle `p`. */
#define EACH_TERM(...) for (size_t p = 0; p < n; p++) { \
        double f[3][3] = {{1}, {1}, {1}}; \
        int first[3] = {0}, w[3] = {1, 1, 1}; \
        for (int a = 0; a < dimensions; a++) first[a] = factors_of(positions[p * dimensions + a], f[a]), w[a] = order + 1; \
        for (int a = 0; a < w[0]; a++) for (int b = 0; b < w[1]; b++) for (int c = 0; c < w[2]; c++) { \
            int cell[3] = {first[0] + a, first[1] + b, first[2] + c}; \
            double share = f[0][a] * f[1][b] * f[2][c]; \
            __VA_ARGS__; \
        } \
    }

int main(int argc, char **argv) {
    if (argc != 7) return fputs("particles PARTICLES SIDE DIMENSIONS ORDER COMPONENTS sorted|shuffled|dealt\n", stderr), 2;
    n = atof(argv[1]), side = atoi(argv[2]), dimensions = atoi(argv[3]), order = atoi(argv[4]), k = atoi(argv[5]);
    coscatter_world *world;
    coscatter_world_info me;
    CHECK(coscatter_join(NULL, &world));
    CHECK(coscatter_info(world, &me));
    coscatter_grid whole = {dimensions, {side * me.size, side, side}, COSCATTER_ORDER_C, k, {true, true, true}};
    coscatter_box *boxes = calloc(me.size, sizeof *boxes);
    for (int r = 0; r < me.size; r++) boxes[r] = (coscatter_box){{r * side}, {(r + 1) * side, side, side}};
    coscatter_layout *grid;
    CHECK(coscatter_layout_boxes(&whole, boxes, me.size, &grid));

    size_t count = k;
    for (int a = 0; a < dimensions; a++) corners *= order + 1, count *= side;
    positions = malloc(8 * n * dimensions), values = malloc(8 * n * k), back = malloc(8 * n * k);
    terms = malloc(8 * n * k * corners), cells = malloc(4 * n * dimensions * corners);
    double *block = calloc(count, 8);
    srand48(me.rank);
    for (size_t p = 0; p < n; p++) {
        double *x = &positions[p * dimensions];
        for (int a = 0; a < dimensions; a++) x[a] = side * drand48();
        if (!strcmp(argv[6], "sorted")) x[0] = (p + drand48()) * side / n;
        x[0] = strcmp(argv[6], "dealt") ? x[0] + me.rank * side : x[0] * me.size;
        for (int j = 0; j < k; j++) values[p * k + j] = drand48() - 0.25;
    }

    coscatter_result *result;
    coscatter_options options = {.out = block, .out_count = count, .unstored = true};
    coscatter_array at = coscatter_array_of(positions, n * dimensions), mine = coscatter_array_of(block, count);
    coscatter_array spelled = coscatter_array_of(cells, n * dimensions * corners);
    size_t t;
    TIME("deposit", CHECK(coscatter_deposit(world, grid, order, at, coscatter_array_of(values, n * k), &options, &result)); coscatter_result_free(result));
    TIME("interpolate", CHECK(coscatter_interpolate(world, grid, order, mine, at, back, n * k, NULL)));
    TIME("spelling", t = 0; EACH_TERM(
        for (int j = 0; j < dimensions; j++) cells[t * dimensions + j] = cell[j];
        for (int j = 0; j < k; j++) terms[t * k + j] = share * values[p * k + j];
        t++));
    TIME("scatter", CHECK(coscatter_scatter(world, grid, COSCATTER_SUM, spelled, coscatter_array_of(terms, t * k), &options, &result)); coscatter_result_free(result));
    TIME("gather", CHECK(coscatter_gather(world, grid, mine, spelled, terms, t * k, NULL)));
    if (me.rank == 0) puts("");
    CHECK(coscatter_close(world));
}
