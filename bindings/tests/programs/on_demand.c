/* Writes that a callback makes. */
#include "expect.h"
#ifdef __x86_64__
#include <xmmintrin.h>
#endif

enum { CELLS = 1000, ITEMS = 400000 };
static coscatter_world *world;
static coscatter_layout *layout;
static coscatter_world_info me;

typedef enum { NONE, RETURNS_7, WRONG_TYPE, CHANGES, CALLS_THE_WORLD } mistake;
typedef struct {
    mistake mistake;
    size_t asked;
} context;

/* Each item gives a quarter to one cell, and three quarters to the next. */
static int deposit(void *given, size_t start, size_t end, coscatter_chunk *out) {
    context *it = given;
    it->asked += end - start;
#ifdef __x86_64__
    EXPECT(_MM_GET_ROUNDING_MODE() == _MM_ROUND_UP);
#endif
    if (it->mistake == CALLS_THE_WORLD) EXPECT(coscatter_close(world) == COSCATTER_USAGE);
    if (it->mistake == RETURNS_7 && end > ITEMS / 2) return 7;
    for (size_t item = start; item < end; item++) {
        int32_t cells[] = {item % CELLS, (item + 1) % CELLS};
        double masses[] = {0.25, it->mistake == CHANGES && it->asked > ITEMS ? 0.5 : 0.75};
        OK(coscatter_chunk_add(out, ALL(cells), ALL(masses)));
    }
    int64_t whole[] = {1};
    if (it->mistake == WRONG_TYPE) EXPECT(coscatter_chunk_add(out, ALL(whole), ALL(whole)) == COSCATTER_USAGE);
    return 0;
}

static coscatter_status scatter(mistake of_last_rank) {
    context it = {me.rank == me.size - 1 ? of_last_rank : NONE, 0};
    coscatter_result *result;
    coscatter_status status =
        coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, ITEMS, deposit, &it, NULL, &result);
    if (status != COSCATTER_OK) return status;
    coscatter_block block;
    OK(coscatter_local(result, COSCATTER_F64, &block));
    for (size_t at = 0; at < block.count; at++) EXPECT(((const double *)block.values)[at] == me.size * ITEMS / CELLS);
    EXPECT(it.asked > ITEMS && it.asked % ITEMS == 0);
    coscatter_result_free(result);
    return status;
}

static void fails_and_says(coscatter_status status, const char *words) {
    EXPECT(status == COSCATTER_FAILED && last_failure().rank == me.size - 1);
    SAYS(words);
}

int main(void) {
    coscatter_config *config;
    coscatter_result *result;
    OK(coscatter_config_new(&config));
    OK(coscatter_config_set(config, "COSCATTER_BUDGET", "9MiB"));
    OK(coscatter_join(config, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, CELLS, 1, &layout));
#ifdef __x86_64__
    _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
#endif
    OK(scatter(NONE));
    fails_and_says(scatter(RETURNS_7), "it returned 7");
    fails_and_says(scatter(WRONG_TYPE), "the round's type is");
    fails_and_says(scatter(CHANGES), "changed");
    coscatter_callback callback = me.rank == me.size - 1 ? NULL : deposit;
    fails_and_says(coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, 0, callback, NULL, NULL, &result),
                   "`callback` is NULL");
    OK(scatter(CALLS_THE_WORLD));
    OK(coscatter_close(world));
    puts("passed");
}
