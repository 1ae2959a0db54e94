// Times a scatter of evenly spread writes for every index width, type, operation, number of components and layout.
// It uses only the C API, so it links against any version. It checks no answers.
//
//     cc -O2 bench/kinds.c $(pkg-config --cflags --libs coscatter) -o kinds
//     COSCATTER_DURABILITY=bare coscatter run -n 4 --hosts 2 -- ./kinds 5e6 4e6

#include <coscatter.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { STEPS = 5 };

struct named {
    const char *name;
    int32_t code;
};

struct kind {
    struct named index, type, op;
    uint32_t components;
    bool is_uneven;
};

#define NAMED(name) {#name, COSCATTER_##name}

static const struct kind KINDS[] = {
    {NAMED(U32), NAMED(F64), NAMED(SUM), 1, false}, {NAMED(I32), NAMED(F64), NAMED(SUM), 1, false},
    {NAMED(U64), NAMED(F64), NAMED(SUM), 1, false}, {NAMED(I64), NAMED(F64), NAMED(SUM), 1, false},
    {NAMED(U32), NAMED(F32), NAMED(SUM), 1, false}, {NAMED(U32), NAMED(I32), NAMED(SUM), 1, false},
    {NAMED(U32), NAMED(U32), NAMED(SUM), 1, false}, {NAMED(U32), NAMED(I64), NAMED(SUM), 1, false},
    {NAMED(U32), NAMED(U64), NAMED(SUM), 1, false}, {NAMED(U32), NAMED(F64), NAMED(MAX), 1, false},
    {NAMED(U32), NAMED(F64), NAMED(MIN), 1, false}, {NAMED(U32), NAMED(F32), NAMED(MAX), 1, false},
    {NAMED(U32), NAMED(I32), NAMED(MIN), 1, false}, {NAMED(U32), NAMED(U64), NAMED(OR), 1, false},
    {NAMED(U32), NAMED(F64), NAMED(SUM), 2, false}, {NAMED(U32), NAMED(F64), NAMED(SUM), 3, false},
    {NAMED(U32), NAMED(F64), NAMED(SUM), 9, false}, {NAMED(U32), NAMED(F64), NAMED(SUM), 64, false},
    {NAMED(U32), NAMED(F64), NAMED(SUM), 1, true},  {NAMED(U32), NAMED(F64), NAMED(SUM), 3, true},
};

static void check(coscatter_status status) {
    if (status != COSCATTER_OK) {
        fprintf(stderr, "%s\n", coscatter_last_error());
        exit(1);
    }
}

static uint64_t next_random(uint64_t *state) {
    *state = *state * 6364136223846793005u + 1442695040888963407u;
    return *state >> 11;
}

// Fills an array with numbers below `limit`. Floats get all their digits.
static void fill(void *array, coscatter_type type, size_t count, uint64_t limit, uint64_t *state) {
    for (size_t at = 0; at < count; at++) {
        double number = (double)next_random(state) * 0x1p-53 * (double)limit;
        if (type == COSCATTER_F64) {
            ((double *)array)[at] = number;
        } else if (type == COSCATTER_F32) {
            ((float *)array)[at] = (float)number;
        } else if (type == COSCATTER_I32 || type == COSCATTER_U32) {
            ((uint32_t *)array)[at] = (uint32_t)number;
        } else {
            ((uint64_t *)array)[at] = (uint64_t)number;
        }
    }
}

// Uneven blocks are in turn a tenth longer and a tenth shorter than even ones.
static coscatter_layout *make_layout(const struct kind *kind, uint64_t cells, int ranks) {
    uint64_t block = (cells + ranks - 1) / ranks, bounds[ranks + 1];
    for (int rank = 0; rank < ranks; rank++) {
        bounds[rank] = rank * block + (kind->is_uneven && rank % 2 ? block / 10 : 0);
    }
    bounds[ranks] = cells;
    coscatter_layout *layout;
    check(coscatter_layout_ranges(bounds, ranks, kind->components, &layout));
    return layout;
}

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

int main(int argc, char **argv) {
    if (argc != 3) {
        fprintf(stderr, "usage: kinds VALUES_WRITTEN_BY_A_RANK VALUES_IN_THE_ARRAY\n");
        return 2;
    }
    size_t written = (size_t)atof(argv[1]), in_array = (size_t)atof(argv[2]);
    void *indices = malloc(8 * written), *values = malloc(8 * written);
    if (!indices || !values) {
        return 1;
    }
    coscatter_world *world;
    coscatter_world_info info;
    check(coscatter_join(NULL, &world));
    check(coscatter_info(world, &info));
    uint64_t state = (uint64_t)info.rank;

    for (const struct kind *kind = KINDS; kind < KINDS + sizeof KINDS / sizeof *KINDS; kind++) {
        size_t count = written / kind->components, cells = in_array / kind->components;
        coscatter_array at = {indices, count, kind->index.code};
        coscatter_array what = {values, count * kind->components, kind->type.code};
        fill(indices, at.type, at.count, cells, &state);
        fill(values, what.type, what.count, 1000000, &state);
        coscatter_layout *layout = make_layout(kind, cells, info.size);
        double best = 1e9;
        for (int step = 0; step < STEPS; step++) {
            double began = seconds();
            coscatter_result *result;
            check(coscatter_scatter(world, layout, kind->op.code, at, what, NULL, &result));
            double took = seconds() - began;
            best = step > 0 && took < best ? took : best;
            coscatter_result_free(result);
        }
        coscatter_layout_free(layout);
        if (info.rank == 0) {
            printf("%s indices, %s %-3s x %-2u %-6s %6.1f ns a value\n", kind->index.name, kind->type.name,
                   kind->op.name, kind->components, kind->is_uneven ? "uneven" : "even", best * 1e9 / (double)what.count);
        }
    }
    check(coscatter_close(world));
    coscatter_world_free(world);
}
