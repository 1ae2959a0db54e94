// A step from C++, on three ranks. Each owns one cell of a ring.
#include "expect.h"
#include <vector>

int main() {
    coscatter_world *world;
    coscatter_layout *layout;
    coscatter_halo *halo;
    coscatter_step *step;
    int ghosts = 1;
    bool is_periodic = true;
    OK(coscatter_join(nullptr, &world));
    OK(coscatter_layout_blocks(world, 3, 1, &layout));
    OK(coscatter_halo_new(world, layout, &ghosts, &is_periodic, &halo));
    std::vector<double> mass{1, 2, 4}, depth{0, 5, 0};
    coscatter_field fields[] = {coscatter_field_of(mass.data(), 3), coscatter_field_of(depth.data(), 3)};
    coscatter_op ops[] = {COSCATTER_SUM, COSCATTER_FILL};
    OK(coscatter_step_begin(world, &step));
    OK(coscatter_halo_combine_each(halo, ops, 2, fields, 2, nullptr));
    EXPECT(mass[1] == 7 && depth == std::vector<double>(3, 5));
    OK(coscatter_step_commit(&step, 0));
    OK(coscatter_close(world));
    puts("passed");
}
