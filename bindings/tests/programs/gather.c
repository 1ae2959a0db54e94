/* Gathers, as a C program sees them. */
#include "expect.h"

static coscatter_world *world;
static coscatter_world_info me;
static coscatter_layout *pairs; /* Each rank has three cells of two components. */

/* The array holds 0, 1, 2 and so on. */
#define CHECK(T, I, first)                                                                           \
    do {                                                                                             \
        T block[6], got[6];                                                                          \
        I cells[] = {3 * me.size - 1 + first, first, 3 * me.size - 1 + first};                       \
        for (int at = 0; at < 6; at++) block[at] = 6 * me.rank + at;                                 \
        coscatter_options options = {.first_index = first};                                          \
        OK(coscatter_gather(world, pairs, ALL(block), ALL(cells), got, 6, &options));                \
        for (int at = 0; at < 6; at++) EXPECT(got[at] == (T)(2 * (cells[at / 2] - first) + at % 2)); \
    } while (0)

/* The last rank makes the bad call. */
#define REFUSED(call, words)                                                                                        \
    do {                                                                                                            \
        EXPECT((me.rank == me.size - 1 ? call : coscatter_gather(world, pairs, ALL(block), ALL(cell), got, 2, NULL)) \
               != COSCATTER_OK);                                                                                    \
        EXPECT(last_failure().fault == COSCATTER_FAULT_BAD_INPUT && last_failure().rank == me.size - 1);            \
        SAYS(words);                                                                                                \
    } while (0)

int main(void) {
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 3 * me.size, 2, &pairs));
    CHECK(float, int32_t, 0);
    CHECK(double, uint64_t, 1);
    CHECK(int32_t, int64_t, 1);
    CHECK(int64_t, uint32_t, 0);
    CHECK(uint32_t, int32_t, 1);
    CHECK(uint64_t, uint64_t, 0);

    double block[6] = {0}, got[2];
    const int cell[] = {0}, outside[] = {-1};
    REFUSED(coscatter_gather(world, pairs, ALL(block), ALL(outside), got, 2, NULL), "index -1");
    REFUSED(coscatter_gather(world, pairs, coscatter_array_of(block, 5), ALL(cell), got, 2, NULL), "block has 5");
    REFUSED(coscatter_gather(world, pairs, ALL(block), ALL(cell), got, 1, NULL), "room for 1");
    REFUSED(coscatter_gather(world, pairs, ALL(block), ALL(cell), NULL, 2, NULL), "`values` is NULL");
    REFUSED(coscatter_gather(world, NULL, ALL(block), ALL(cell), got, 2, NULL), "`layout` is NULL");
    REFUSED(coscatter_gather(world, pairs, ALL(block), ALL(cell), block + 4, 2, NULL), "overlaps");
    REFUSED(coscatter_gather(world, pairs, ALL(block), ALL(block), got, 2, NULL), "integers");
    OK(coscatter_gather(world, pairs, ALL(block), coscatter_array_of(cell, 0), NULL, 0, NULL));

    coscatter_commit commit;
    OK(coscatter_outcome(world, 1, 0, &commit));
    EXPECT(commit.round == 0);
    OK(coscatter_close(world));
    puts("passed");
}
