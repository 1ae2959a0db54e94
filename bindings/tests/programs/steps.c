/* Steps from C, on three ranks. Each owns one cell of a ring. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_halo *halo;
    coscatter_pending_halo *pending;
    coscatter_step *step, *second;
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 3, 1, &layout));
    OK(coscatter_halo_new(world, layout, (int[]){1}, (bool[]){true}, &halo));

    double mass[] = {1, 1, 1}, depth[] = {9, me.rank, 9}, total;
    int crest[] = {me.rank, me.rank, me.rank};
    coscatter_field fields[] = {coscatter_field_of(mass, 3), coscatter_field_of(crest, 3), coscatter_field_of(depth, 3)};
    coscatter_op ops[] = {COSCATTER_SUM, COSCATTER_MAX, COSCATTER_FILL};
    OK(coscatter_step_begin(world, &step));
    EXPECT(coscatter_step_begin(world, &second) == COSCATTER_USAGE && !second);
    OK(coscatter_halo_combine_each(halo, ops, 3, fields, 3, NULL));
    EXPECT(mass[1] == 3 && crest[1] == 2 && depth[0] == (me.rank + 2) % 3 && depth[2] == (me.rank + 1) % 3);
    OK(coscatter_halo_begin_each(halo, ops, 3, fields, 3, NULL, &pending));
    OK(coscatter_allreduce(world, COSCATTER_SUM, coscatter_array_of(mass + 1, 1), &total, NULL));
    OK(coscatter_halo_wait(&pending, fields, 3, 0));
    EXPECT(total == 9 && mass[1] == 5);
    EXPECT(coscatter_step_commit(&step, -1) == COSCATTER_USAGE && step);
    OK(coscatter_step_commit(&step, 0));
    EXPECT(!step && coscatter_step_commit(&step, 0) == COSCATTER_USAGE);

    OK(coscatter_step_begin(world, &step));
    EXPECT(coscatter_halo_combine_each(halo, me.rank == 1 ? NULL : ops, 3, fields, 3, NULL) == COSCATTER_STEP_FAILED);
    EXPECT(coscatter_halo_fill(halo, fields, 1, NULL) == COSCATTER_STEP_FAILED && mass[0] == 1 && mass[1] == 5);
    EXPECT(coscatter_step_commit(&step, 0) == COSCATTER_STEP_FAILED && !step);
    EXPECT(last_failure().round == 2 && last_failure().rank == 1 && last_failure().fault == COSCATTER_FAULT_BAD_INPUT);

    OK(coscatter_step_begin(world, &step));
    if (me.rank == 2) {
        OK(coscatter_step_abandon(&step, "the flow is too fast"));
    } else {
        EXPECT(coscatter_step_commit(&step, 0) == COSCATTER_STEP_FAILED);
        SAYS("the flow is too fast");
    }
    coscatter_halo_free(halo);
    OK(coscatter_close(world));
    puts("passed");
}
