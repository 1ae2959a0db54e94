/* Exchanges of records, broadcasts and allgathers from C, on three ranks. */
#include "expect.h"

typedef struct {
    double x;
    int id;
} Particle;

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_halo *halo;
    coscatter_step *step;
    coscatter_records arrived;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 3, 1, &layout));
    OK(coscatter_halo_new(world, layout, (int[]){1}, (bool[]){false}, &halo));

    Particle mine[] = {{0.5, me.rank}, {1.5, me.rank}, {2.5, me.rank}};
    int ranks[] = {1, me.rank, 1};
    for (int is_in_step = 0; is_in_step < 2; is_in_step++) {
        if (is_in_step) OK(coscatter_step_begin(world, &step));
        OK(coscatter_exchange(world, is_in_step ? halo : NULL, ALL(ranks), mine, sizeof *mine, NULL, &arrived));
        Particle *got = arrived.items;
        if (me.rank == 1) EXPECT(arrived.count == 7 && arrived.counts[1] == 3 && got[1].x == 2.5 && got[5].id == 2);
        else EXPECT(arrived.count == 1 && arrived.counts[me.rank] == 1 && arrived.counts[1] == 0 && got->x == 1.5);
        coscatter_records_free(&arrived);
        EXPECT(!arrived.items && !arrived.count);

        OK(coscatter_allgather_items(world, me.rank ? mine : NULL, me.rank, sizeof *mine, NULL, &arrived));
        got = arrived.items;
        EXPECT(arrived.count == 3 && arrived.counts[2] == 2 && got[0].id == 1 && got[2].id == 2 && got[2].x == 1.5);
        coscatter_records_free(&arrived), coscatter_records_free(&arrived), coscatter_records_free(NULL);

        char deck[9] = "nothing";
        OK(coscatter_broadcast(world, 2, me.rank == 2 ? "dt = 0.5" : deck, sizeof deck, NULL));
        EXPECT(!strcmp(deck, me.rank == 2 ? "nothing" : "dt = 0.5"));
        if (is_in_step) OK(coscatter_step_commit(&step, 0));
    }

    bool is_odd = me.rank == 2;
    ranks[0] = is_odd ? 0 : 1;
    EXPECT(coscatter_exchange(world, halo, ALL(ranks), mine, sizeof *mine, NULL, &arrived) == COSCATTER_FAILED && !arrived.owner);
    SAYS("not its neighbour");
    EXPECT(coscatter_exchange(world, NULL, ALL(ranks), is_odd ? NULL : mine, sizeof *mine, NULL, &arrived) == COSCATTER_FAILED);
    SAYS("`items` is NULL");
    EXPECT(coscatter_exchange(world, NULL, coscatter_array_of(&mine->x, 1), mine, 1, NULL, &arrived) == COSCATTER_FAILED);
    SAYS("`ranks` must be integers");
    EXPECT(coscatter_allgather_items(world, mine, 1, 1, NULL, is_odd ? NULL : &arrived) == COSCATTER_FAILED);
    SAYS("`arrived` is NULL");
    EXPECT(coscatter_allgather_items(world, mine, is_odd ? (size_t)-1 : 1, 8, NULL, &arrived) == COSCATTER_FAILED);
    SAYS("negative");
    EXPECT(coscatter_broadcast(world, is_odd ? -1 : 0, mine, 8, NULL) == COSCATTER_FAILED && last_failure().rank == 2);
    SAYS("no rank -1");
    EXPECT(coscatter_broadcast(world, 0, mine, 8, &(coscatter_options){.tag = is_odd}) == COSCATTER_FAILED);
    EXPECT(last_failure().fault == COSCATTER_FAULT_MISMATCH && last_failure().rank == 2);
    coscatter_halo_free(halo);
    OK(coscatter_close(world));
    puts("passed");
}
