/* A DMDA's own decomposition is a grid layout, and its global vector's array a block, as they are. */
#include "expect.h"
#include <coscatter_mpi.h>
#include <petscdmda.h>

enum { WRITES = 3000, DOF = 2 };

static coscatter_world *world;

static PetscErrorCode compare(DM da, bool is_even) {
    DMDALocalInfo at;
    PetscInt parts[3];
    PetscCall(DMDAGetLocalInfo(da, &at));
    PetscCall(DMDAGetInfo(da, 0, 0, 0, 0, parts, parts + 1, parts + 2, 0, 0, 0, 0, 0, 0));

    coscatter_layout *layout;
    coscatter_grid grid = {.dimensions = at.dim, .shape = {at.mx, at.my, at.mz}, .order = COSCATTER_ORDER_FORTRAN,
                           .components = at.dof, .periodic = {at.bx == DM_BOUNDARY_PERIODIC}};
    coscatter_box mine = {{at.xs, at.ys, at.zs}, {at.xs + at.xm, at.ys + at.ym, at.zs + at.zm}};
    OK(coscatter_layout_grid(world, &grid, &mine, &layout));

    /* PETSc adds the writes in its natural ordering, and renumbers them itself. Small integers add exactly. */
    static PetscInt cells[3 * WRITES], natural_cells[WRITES];
    static PetscScalar values[DOF * WRITES], gathered[DOF * WRITES], expected[DOF * WRITES];
    for (int w = 0; w < WRITES; w++) {
        PetscInt point[3] = {rand() % at.mx, rand() % at.my, rand() % at.mz};
        natural_cells[w] = point[0] + at.mx * (point[1] + at.my * point[2]);
        point[0] += at.mx * (w % 5 - 2);
        memcpy(cells + at.dim * w, point, at.dim * sizeof *point);
        for (int c = 0; c < DOF; c++) values[DOF * w + c] = rand() % 100;
    }
    Vec natural, global, whole;
    VecScatter to_all;
    PetscCall(DMDACreateNaturalVector(da, &natural));
    PetscCall(DMCreateGlobalVector(da, &global));
    PetscCall(VecSetValuesBlocked(natural, WRITES, natural_cells, values, ADD_VALUES));
    PetscCall(VecAssemblyBegin(natural));
    PetscCall(VecAssemblyEnd(natural));
    PetscCall(DMDANaturalToGlobalBegin(da, natural, INSERT_VALUES, global));
    PetscCall(DMDANaturalToGlobalEnd(da, natural, INSERT_VALUES, global));
    PetscCall(VecScatterCreateToAll(natural, &to_all, &whole));
    PetscCall(VecScatterBegin(to_all, natural, whole, INSERT_VALUES, SCATTER_FORWARD));
    PetscCall(VecScatterEnd(to_all, natural, whole, INSERT_VALUES, SCATTER_FORWARD));

    coscatter_result *result;
    coscatter_block block;
    const PetscScalar *theirs, *all;
    coscatter_array indices = coscatter_array_of(cells, at.dim * WRITES);
    OK(coscatter_scatter(world, layout, COSCATTER_SUM, indices, ALL(values), NULL, &result));
    OK(coscatter_local(result, COSCATTER_F64, &block));
    PetscCall(VecGetArrayRead(global, &theirs));
    EXPECT(block.count == (size_t)(DOF * at.xm * at.ym * at.zm));
    EXPECT(!memcmp(block.values, theirs, block.count * sizeof *theirs));

    OK(coscatter_gather(world, layout, coscatter_array_of(theirs, block.count), indices, gathered, DOF * WRITES, NULL));
    PetscCall(VecGetArrayRead(whole, &all));
    for (int v = 0; v < DOF * WRITES; v++) expected[v] = all[DOF * natural_cells[v / DOF] + v % DOF];
    EXPECT(!memcmp(gathered, expected, sizeof expected));

    coscatter_layout *even; /* A result opens only with its own layout. */
    coscatter_result *again;
    OK(coscatter_layout_even_grid(&grid, (int32_t[]){parts[0], parts[1], parts[2]}, &even));
    EXPECT((coscatter_open(world, block.round, even, COSCATTER_F64, &again) == COSCATTER_OK) == is_even);
    return 0;
}

int main(int argc, char **argv) {
    const DMBoundaryType wraps = DM_BOUNDARY_PERIODIC, ends = DM_BOUNDARY_NONE;
    const PetscInt any = PETSC_DECIDE, lx[] = {2, 9, 6}, lz[] = {5, 2};
    DM das[3];
    int rank;
    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    MPI_Comm_rank(PETSC_COMM_WORLD, &rank);
    srand(rank + 1);
    OK(coscatter_join_mpi(PETSC_COMM_WORLD, NULL, &world));
    PetscCall(DMDACreate2d(PETSC_COMM_WORLD, wraps, ends, DMDA_STENCIL_BOX, 23, 17, any, any, DOF, 1, 0, 0, das));
    PetscCall(DMDACreate3d(PETSC_COMM_WORLD, wraps, ends, ends, DMDA_STENCIL_BOX, 7, 11, 13, any, any, any, DOF, 1, 0, 0,
                           0, das + 1));
    PetscCall(DMDACreate3d(PETSC_COMM_WORLD, wraps, ends, ends, DMDA_STENCIL_BOX, 17, 4, 7, 3, 1, 2, DOF, 1, lx, 0, lz,
                           das + 2));
    for (int nth = 0; nth < 3; nth++) {
        PetscCall(DMSetUp(das[nth]));
        PetscCall(compare(das[nth], nth < 2));
    }
    OK(coscatter_close(world));
    puts("passed");
    return PetscFinalize();
}
