// Times scatters into each rank's own box against a plain loop over the same arrays, and compares their answers.
// It uses only the C API, so it links against any version.
//
//     cc -O3 bench/local.c $(pkg-config --cflags --libs coscatter) -lm -o local
//     COSCATTER_DURABILITY=bare ./local 4e6 64    # so many writes into 64^3 cells; it also runs under `coscatter run`

#include <coscatter.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { STEPS = 9 };
enum form { ARRAY, GRID, PATTERN };

static void check(coscatter_status status) {
    if (status != COSCATTER_OK) fprintf(stderr, "%s\n", coscatter_last_error()), exit(1);
}

static double now(void) {
    struct timespec t;
    return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec * 1e9 + t.tv_nsec;
}

static int by_size(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static size_t writes, side, first;
static int32_t *cells, *points;

// The plain loop knows its number of components, as a user's would.
#define PLAIN(name, T, K, COMBINE)                                                                        \
    static void name(enum form form, const void *input, void *output) {                                   \
        const T *restrict value = input;                                                                  \
        T *restrict box = memset(output, 0, side * side * side * K * sizeof(T));                          \
        const int32_t *cell = cells, *point = points;                                                     \
        for (size_t i = 0, n = writes, s = side, f = first; i < n; i++, point += 3) {                     \
            T *to = box + K * ((form == GRID ? (point[0] * s + point[1]) * s + point[2] : cell[i]) - f);  \
            for (int c = 0; c < K; c++) to[c] = COMBINE(to[c], value[K * i + c]);                         \
        }                                                                                                 \
    }                                                                                                     \
    static void name##_set(void *all, size_t i, double x) { ((T *)all)[i] = x; }                          \
    static double name##_get(const void *all, size_t i) { return ((const T *)all)[i]; }
#define SUM(a, b) (a + b)
#define MAX(a, b) (a > b ? a : b)
PLAIN(f64_sum_1, double, 1, SUM) PLAIN(f64_sum_2, double, 2, SUM) PLAIN(f64_sum_3, double, 3, SUM) PLAIN(f64_sum_4, double, 4, SUM)
PLAIN(f32_sum_1, float, 1, SUM) PLAIN(i64_sum_1, int64_t, 1, SUM) PLAIN(i32_sum_1, int32_t, 1, SUM) PLAIN(f64_max_1, double, 1, MAX)

#define KIND(name, type, op, components, form) {#name, COSCATTER_##type, COSCATTER_##op, components, form, name, name##_set, name##_get}
static const struct kind {
    const char *name;
    int32_t type, op;
    uint32_t components;
    enum form form;
    void (*plain)(enum form, const void *, void *), (*set)(void *, size_t, double);
    double (*get)(const void *, size_t);
} KINDS[] = {
    KIND(f64_sum_1, F64, SUM, 1, ARRAY),   KIND(f64_sum_2, F64, SUM, 2, ARRAY),   KIND(f64_sum_3, F64, SUM, 3, ARRAY),
    KIND(f64_sum_4, F64, SUM, 4, ARRAY),   KIND(f32_sum_1, F32, SUM, 1, ARRAY),   KIND(i64_sum_1, I64, SUM, 1, ARRAY),
    KIND(i32_sum_1, I32, SUM, 1, ARRAY),   KIND(f64_max_1, F64, MAX, 1, ARRAY),   KIND(f64_sum_1, F64, SUM, 1, GRID),
    KIND(f64_sum_3, F64, SUM, 3, GRID),    KIND(f64_sum_1, F64, SUM, 1, PATTERN), KIND(f64_sum_3, F64, SUM, 3, PATTERN),
};

// Lone writes anywhere in the box, or the eight corners of particles that are in the order of their cells.
static void aim(int rank, int is_sorted) {
    for (size_t i = 0, volume = side * side * side; i < writes; i++) {
        size_t at = is_sorted ? i / 8 * 8 * volume / writes : (size_t)lrand48() % volume, corner = is_sorted ? i % 8 : 0;
        size_t x = rank * side + (at / side / side + corner / 4) % side, y = (at / side + corner / 2 % 2) % side, z = (at + corner % 2) % side;
        points[3 * i] = x, points[3 * i + 1] = y, points[3 * i + 2] = z, cells[i] = (x * side + y) * side + z;
    }
}

// Gives the median times of a write, in the plain loop and in a whole round.
static void race(coscatter_world *world, uint64_t ranks, const struct kind *kind, double medians[2]) {
    size_t count = writes * kind->components;
    void *values = malloc(8 * count), *box = malloc(8 * side * side * side * kind->components);
    for (size_t i = 0; i < count; i++) kind->set(values, i, 1025 * drand48() * drand48());
    coscatter_layout *layout;
    coscatter_pattern *pattern = NULL;
    coscatter_array indices = {cells, writes, COSCATTER_I32}, given = {values, count, kind->type};
    if (kind->form == GRID) {
        coscatter_grid grid = {.dimensions = 3, .shape = {ranks * side, side, side}, .order = COSCATTER_ORDER_C, .components = kind->components};
        check(coscatter_layout_even_grid(&grid, (int32_t[]){ranks, 1, 1}, &layout));
        indices = (coscatter_array){points, 3 * writes, COSCATTER_I32};
    } else {
        check(coscatter_layout_blocks(world, ranks * side * side * side, kind->components, &layout));
    }
    if (kind->form == PATTERN) check(coscatter_pattern_new(world, layout, indices, 0, &pattern));

    coscatter_options options = {.fill = &(uint64_t){0}};
    double times[2][STEPS];
    for (int step = 0; step < STEPS; step++) {
        coscatter_result *result;
        coscatter_block mine;
        double began = now();
        kind->plain(kind->form, values, box);
        times[0][step] = now() - began, began = now();
        check(pattern ? coscatter_pattern_scatter(pattern, kind->op, given, &options, &result)
                      : coscatter_scatter(world, layout, kind->op, indices, given, &options, &result));
        check(coscatter_local(result, kind->type, &mine));
        times[1][step] = now() - began;
        for (size_t i = 0; i < mine.count; i++)
            if (!(fabs(kind->get(mine.values, i) - kind->get(box, i)) <= (kind->type == COSCATTER_F32 ? 1e-4 : 1e-12) * kind->get(box, i)))
                fprintf(stderr, "%s: value %zu is wrong\n", kind->name, i), exit(1);
        coscatter_result_free(result);
    }
    for (int way = 0; way < 2; way++) qsort(times[way], STEPS, sizeof(double), by_size), medians[way] = times[way][STEPS / 2] / writes;
    coscatter_pattern_free(pattern), coscatter_layout_free(layout), free(values), free(box);
}

int main(int argc, char **argv) {
    if (argc < 3 || atof(argv[1]) < 1 || atoi(argv[2]) < 1) return fputs("usage: local WRITES SIDE [PART-OF-A-NAME]\n", stderr), 2;
    coscatter_world *world;
    coscatter_world_info me;
    check(coscatter_join(NULL, &world)), check(coscatter_info(world, &me));
    writes = atof(argv[1]), side = atoi(argv[2]), first = me.rank * side * side * side;
    cells = malloc(writes * sizeof *cells), points = malloc(3 * writes * sizeof *points);
    if (me.rank == 0) printf("%-28s %9s %9s %9s\n", "ns a write", "plain", "coscatter", "ratio");
    for (int is_sorted = 0; is_sorted < 2; is_sorted++) {
        aim(me.rank, is_sorted);
        for (const struct kind *kind = KINDS; kind < KINDS + sizeof KINDS / sizeof *KINDS; kind++) {
            char name[64];
            double ns[2];
            snprintf(name, sizeof name, "%s %s %s", is_sorted ? "sorted" : "random", (char *[]){"array", "grid", "pattern"}[kind->form], kind->name);
            if (argc > 3 && !strstr(name, argv[3])) continue;
            race(world, me.size, kind, ns);
            if (me.rank == 0) printf("%-28s %9.2f %9.2f %9.2f\n", name, ns[0], ns[1], ns[1] / ns[0]);
        }
    }
    check(coscatter_close(world));
}
