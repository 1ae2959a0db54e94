/* Checkpoints, as a C program sees them. */
#include "expect.h"

typedef struct {
    double x;
    int32_t rank, nth;
} particle;

/* The last rank makes the bad call. */
#define REFUSED(call, words)                                                                             \
    do {                                                                                                 \
        EXPECT((me.rank == me.size - 1 ? call : coscatter_checkpoint(world, NULL, 0, NULL, 0, 16, NULL)) \
               == COSCATTER_FAILED);                                                                     \
        EXPECT(last_failure().fault == COSCATTER_FAULT_BAD_INPUT && last_failure().rank == me.size - 1); \
        SAYS(words);                                                                                     \
    } while (0)

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_saved saved;
    coscatter_commit sum;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_last_checkpoint(world, &saved));
    EXPECT(saved.round == 0 && saved.count == 0);

    particle mine[8], all[64];
    for (int at = 0; at < 8; at++) mine[at] = (particle){0.5 * at, me.rank, at};
    EXPECT(coscatter_restore(world, 0, 0, all, 0, sizeof *all) == COSCATTER_USAGE);
    sum_over(world, 2);
    OK(coscatter_last_committed(world, &sum));
    OK(coscatter_checkpoint(world, &sum.round, 1, mine, me.rank + 2, sizeof *mine, &(coscatter_options){.tag = 7}));
    for (int round = 0; round < 70; round++) sum_over(world, 1);
    REFUSED(coscatter_checkpoint(world, NULL, 0, NULL, 1, 16, NULL), "`items` is NULL");
    REFUSED(coscatter_checkpoint(world, NULL, 1, mine, 1, 16, NULL), "`rounds` is NULL");
    REFUSED(coscatter_checkpoint(world, NULL, 0, mine, -1, 16, NULL), "negative");
    REFUSED(coscatter_checkpoint(world, NULL, 0, mine, 1, 0, NULL), "items of 0 bytes");
    REFUSED(coscatter_checkpoint(world, &(uint64_t){3}, 1, mine, 1, 16, NULL), "names round 3");

    OK(coscatter_last_checkpoint(world, &saved));
    EXPECT(saved.round == 2 && saved.tag == 7 && saved.ranks == me.size && saved.item_bytes == sizeof *all);
    OK(coscatter_restore(world, saved.round, 0, all, saved.items, sizeof *all));
    uint64_t next = 0, first;
    size_t count;
    for (int rank = 0; rank < me.size; rank++) {
        OK(coscatter_items_of(world, saved.round, rank, &first, &count));
        EXPECT(first == next && count == (size_t)rank + 2 && (rank != me.rank || (first == saved.first && count == saved.count)));
        for (int at = 0; at < rank + 2; at++, next++) EXPECT(all[next].x == 0.5 * at && all[next].rank == rank && all[next].nth == at);
    }
    EXPECT(next == saved.items);
    EXPECT(coscatter_restore(world, saved.round, 1, all, saved.items, sizeof *all) == COSCATTER_USAGE);
    EXPECT(coscatter_restore(world, saved.round, 0, all, 1, 8) == COSCATTER_USAGE);
    SAYS("items of 16 bytes, not 8");

    coscatter_layout *layout;
    coscatter_result *result;
    double value;
    OK(coscatter_layout_blocks(world, 1, 1, &layout));
    EXPECT(saved.round_count == 1);
    OK(coscatter_open(world, saved.rounds[0].round, layout, saved.rounds[0].type, &result));
    OK(coscatter_read(result, &(uint64_t){0}, 1, COSCATTER_F64, &value, 1));
    EXPECT(value == 2 * me.size);

    OK(coscatter_checkpoint(world, NULL, 0, NULL, 0, 1, NULL));
    EXPECT(coscatter_restore(world, saved.round, 0, all, 1, sizeof *all) == COSCATTER_EXPIRED);
    bool wanted = true;
    EXPECT(coscatter_wants_checkpoint(world, me.rank ? &wanted : NULL) == COSCATTER_FAILED);
    OK(coscatter_wants_checkpoint(world, &wanted));
    EXPECT(!wanted);
    OK(coscatter_close(world));
    puts("passed");
}
