/* Complex sums, and minloc and maxloc, as a C program sees them. */
#include "expect.h"
#include <complex.h>
#include <math.h>

static coscatter_world *world;
static coscatter_world_info me;
static coscatter_layout *grid; /* Two cells for each rank. */
static coscatter_result *result;
static const int cells[] = {1, 1};
static const uint64_t asked[] = {1, 0};

#define CHECK_COMPLEX(T, code)                                                               \
    do {                                                                                     \
        T values[] = {1 + 2 * I, 0.5 - 3 * I}, got[2], sum = (1.5 - I) * me.size;            \
        T mine[] = {I, I}, fill = 7 + 7 * I;                                                 \
        coscatter_options options = {.fill = &fill};                                         \
        coscatter_block block;                                                               \
        OK(coscatter_scatter(world, grid, COSCATTER_SUM, ALL(cells), ALL(values), &options, &result)); \
        OK(coscatter_local(result, code, &block));                                           \
        EXPECT(block.count == 2 && block.components == 1);                                   \
        EXPECT(((const T *)block.values)[1] == (me.rank ? fill : sum));                      \
        OK(coscatter_merge_into(result, code, mine, 2));                                     \
        EXPECT(mine[0] == I && mine[1] == (me.rank ? I : I + sum));                          \
        coscatter_result_free(result);                                                       \
        OK(coscatter_open(world, block.round, grid, code, &result));                         \
        OK(coscatter_read(result, asked, 2, code, got, 2));                                  \
        EXPECT(got[0] == sum && got[1] == fill);                                             \
        EXPECT(coscatter_read(result, asked, 2, code, got, 1) == COSCATTER_USAGE);           \
        EXPECT(coscatter_local(result, COSCATTER_F64, &block) == COSCATTER_USAGE);           \
        coscatter_result_free(result);                                                       \
    } while (0)

static void complex_values_are_summed(void) {
    CHECK_COMPLEX(float complex, COSCATTER_F32_COMPLEX);
    CHECK_COMPLEX(double complex, COSCATTER_F64_COMPLEX);
}

#define CHECK_LOCATED(T, op, best, winner)                                          \
    do {                                                                            \
        T values[] = {{2, -1 - me.rank}, {5, 40 + me.rank}}, got[2];                \
        coscatter_pending *pending;                                                 \
        coscatter_commit commit;                                                    \
        uint64_t cursor = 0, touched[2];                                            \
        size_t count;                                                               \
        OK(coscatter_begin(world, grid, op, ALL(cells), ALL(values), NULL, &pending)); \
        OK(coscatter_wait(&pending, 0, &result));                                   \
        OK(coscatter_last_committed(world, &commit));                               \
        EXPECT(commit.type == ALL(values).type && commit.components == 1);          \
        OK(coscatter_read(result, asked, 2, commit.type, got, 2));                  \
        EXPECT(got[0].value == best && got[0].payload == winner);                   \
        EXPECT(got[1].payload == (sizeof(T) == 8 ? INT32_MAX : INT64_MAX));         \
        OK(coscatter_touched(result, &cursor, touched, commit.type, got + 1, 1, &count)); \
        EXPECT(me.rank ? count == 0 : count == 1 && got[1].payload == winner);      \
        coscatter_result_free(result);                                              \
    } while (0)
#define CHECK_BOTH(T)                                \
    CHECK_LOCATED(T, COSCATTER_MINLOC, 2, -me.size); \
    CHECK_LOCATED(T, COSCATTER_MAXLOC, 5, 40)

static void the_winner_keeps_its_payload(void) {
    CHECK_BOTH(coscatter_located_f32);
    CHECK_BOTH(coscatter_located_f64);
    CHECK_BOTH(coscatter_located_i32);
    CHECK_BOTH(coscatter_located_i64);
    CHECK_BOTH(coscatter_located_u32);
    CHECK_BOTH(coscatter_located_u64);
}

static void patterns_and_gathers_take_items_of_two_parts(void) {
    const coscatter_located_f64 pairs[] = {{2, -1 - me.rank}, {5, 40}};
    const double complex waves[] = {I, 2 + me.rank * I};
    coscatter_located_f64 winners[2];
    double complex got[2];
    coscatter_pattern *pattern;
    coscatter_block block;
    OK(coscatter_pattern_new(world, grid, ALL(cells), 0, &pattern));
    OK(coscatter_pattern_scatter(pattern, COSCATTER_MINLOC, ALL(pairs), NULL, &result));
    OK(coscatter_local(result, COSCATTER_F64_LOCATED, &block));
    const coscatter_array local = {block.values, block.count, COSCATTER_F64_LOCATED};
    OK(coscatter_pattern_gather(pattern, local, winners, 2, NULL));
    EXPECT(winners[1].value == 2 && winners[1].payload == -me.size);
    OK(coscatter_gather(world, grid, ALL(waves), ALL(asked), got, 2, NULL));
    EXPECT(got[0] == 2 && got[1] == I);
    coscatter_result_free(result);
    coscatter_pattern_free(pattern);
}

/* The last rank makes this call, and the others a sound one. */
static void refused(coscatter_op op, coscatter_array values, const void *fill, const char *words) {
    const double complex sound[] = {I, I};
    const coscatter_options options = {.fill = fill};
    const coscatter_status status =
        me.rank == me.size - 1 ? coscatter_scatter(world, grid, op, ALL(cells), values, &options, &result)
                               : coscatter_scatter(world, grid, COSCATTER_SUM, ALL(cells), ALL(sound), NULL, &result);
    EXPECT(status == COSCATTER_FAILED);
    SAYS(words);
    EXPECT(last_failure().fault == COSCATTER_FAULT_BAD_INPUT && last_failure().rank == me.size - 1);
}

static void an_operation_that_does_not_suit_one_ranks_values_fails_on_all(void) {
    const double complex waves[] = {I, I};
    const coscatter_located_f64 pairs[] = {{1, 2}, {3, 4}};
    const double plain[] = {1, 2};
    refused(COSCATTER_MAX, ALL(waves), NULL, "only a Sum");
    refused(COSCATTER_SUM, ALL(waves), waves, "equal parts");
    refused(COSCATTER_MINLOC, ALL(plain), NULL, "needs located values");
    refused(COSCATTER_SUM, ALL(pairs), NULL, "only a MinLoc");
    refused(COSCATTER_MINLOC, ALL(pairs), pairs, "payload of a fill");
    refused(COSCATTER_XOR, ALL(plain), NULL, "need integers");
}

int main(int argc, char **argv) {
    EXPECT(argc == 2);
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 2 * me.size, 1, &grid));
    CASE(complex_values_are_summed)
    CASE(the_winner_keeps_its_payload)
    CASE(patterns_and_gathers_take_items_of_two_parts)
    CASE(an_operation_that_does_not_suit_one_ranks_values_fails_on_all)
    OK(coscatter_close(world));
    coscatter_world_free(world);
}
