/* Halos from C, on three ranks. Each owns 2 x 3 cells of a grid that wraps along its first axis. */
#include "expect.h"

int main(void) {
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_halo *halo, *nodes;
    coscatter_pending_halo *pending;
    coscatter_grid grid = {.dimensions = 2, .shape = {6, 3}, .order = COSCATTER_ORDER_C, .periodic = {true}};
    int ghosts[] = {1, 1};
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_even_grid(&grid, (int[]){3, 1}, &layout));
    EXPECT(coscatter_halo_new(world, layout, (int[]){1, -1}, NULL, &halo) == COSCATTER_USAGE && !halo);
    OK(coscatter_halo_new(world, layout, ghosts, NULL, &halo));

    double mass[4][5];
    struct { char flag; double charge; } cells[5][4];
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 5; j++) mass[i][j] = 1 + me.rank, cells[j][i].charge = 10 * i + j;
    coscatter_field fields[] = {coscatter_field_of(*mass, 20),
                                {&cells[0][0].charge, COSCATTER_F64, 2, {4, 5}, {sizeof cells[0][0], sizeof cells[0]}}};
    double below = 1 + (me.rank + 2) % 3, above = 1 + (me.rank + 1) % 3, own = 1 + me.rank;
    EXPECT(coscatter_halo_combine(halo, COSCATTER_SUM, me.rank == 1 ? NULL : fields, 2, NULL) == COSCATTER_FAILED);
    EXPECT(last_failure().rank == 1 && mass[1][1] == own);
    OK(coscatter_halo_combine(halo, COSCATTER_SUM, fields, 2, NULL));
    EXPECT(mass[1][1] == own + below && mass[2][3] == own + above && mass[0][1] == own && mass[1][0] == own);
    EXPECT(cells[2][1].charge == 12 + 32 && cells[3][2].charge == 23 + 3);
    OK(coscatter_halo_fill(halo, fields + 1, 1, NULL));
    EXPECT(cells[2][3].charge == 44 && cells[0][3].charge == 30);

    OK(coscatter_halo_begin_fill(halo, fields, 1, NULL, &pending));
    EXPECT(coscatter_halo_wait(&pending, fields, 2, 0) == COSCATTER_USAGE && pending && mass[0][1] == own);
    OK(coscatter_halo_wait(&pending, fields, 1, 0));
    EXPECT(!pending && mass[0][1] == own + below);
    OK(coscatter_halo_begin(halo, me.rank == 2 ? 0 : COSCATTER_SUM, fields, 1, NULL, &pending));
    EXPECT(coscatter_halo_wait(&pending, fields, 1, 0) == COSCATTER_FAILED && !pending && last_failure().rank == 2);
    EXPECT(coscatter_halo_resume(halo, fields, 1, 0) == COSCATTER_USAGE);

    coscatter_pattern *pattern;
    coscatter_pending *open;
    coscatter_result *result;
    int corner[] = {0, 2};
    double hundred[] = {100}, found;
    OK(coscatter_pattern_new(world, layout, ALL(corner), 0, &pattern));
    OK(coscatter_pattern_begin(pattern, COSCATTER_SUM, ALL(hundred), NULL, &open));
    OK(coscatter_wait(&open, 0, &result));
    EXPECT(coscatter_merge_into_padded(result, COSCATTER_F64, mass, 19, ghosts) == COSCATTER_USAGE);
    OK(coscatter_merge_into_padded(result, COSCATTER_F64, mass, 20, ghosts));
    OK(coscatter_gather(world, layout, coscatter_array_of(*mass, 20), ALL(corner), &found, 1, &(coscatter_options){.ghosts = {1, 1}}));
    EXPECT(found == 304 && (me.rank > 0 || mass[1][3] == 304));

    uint64_t ids[] = {UINT64_MAX, me.rank, UINT64_MAX};
    int forces[] = {1, 5, 10 * me.rank};
    OK(coscatter_shared_new(world, ALL(ids), &nodes));
    OK(coscatter_halo_combine(nodes, COSCATTER_SUM, &coscatter_field_of(forces, 3), 1, NULL));
    EXPECT(forces[0] == 33 && forces[1] == 5 && forces[2] == 33);
    coscatter_halo_free(halo), coscatter_halo_free(nodes);
    OK(coscatter_close(world));
    puts("passed");
}
