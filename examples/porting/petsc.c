/* A VecSetValues deposit, before and after. Its main compares the two.
 *
 *     mpicc petsc.c $(pkg-config --cflags --libs coscatter PETSc) && mpirun -n 4 ./a.out
 */
#include <coscatter_mpi.h>
#include <petscvec.h>

enum { WRITES = 50000, CELLS = 4001 };

#define check(call) PetscCheck((call) == COSCATTER_OK, PETSC_COMM_SELF, PETSC_ERR_LIB, "%s", coscatter_last_error())

static PetscErrorCode before(Vec mass, PetscInt n, const PetscInt *cells, const PetscScalar *masses) {
    PetscCall(VecZeroEntries(mass));
    PetscCall(VecSetValues(mass, n, cells, masses, ADD_VALUES));
    PetscCall(VecAssemblyBegin(mass));
    PetscCall(VecAssemblyEnd(mass));
    return 0;
}

static PetscErrorCode after(Vec mass, PetscInt n, const PetscInt *cells, const PetscScalar *masses) {
    coscatter_world *world; /* Once: a world of the vector's ranks, and a layout of its ranges. */
    coscatter_world_info me;
    coscatter_layout *grid;
    const PetscInt *ranges;
    check(coscatter_join_mpi(PetscObjectComm((PetscObject)mass), NULL, &world));
    check(coscatter_info(world, &me));
    PetscCall(VecGetOwnershipRanges(mass, &ranges));
    uint64_t bounds[me.size + 1];
    for (int r = 0; r <= me.size; r++) bounds[r] = ranges[r];
    check(coscatter_layout_ranges(bounds, me.size, 1, &grid));

    coscatter_result *result; /* Each step. */
    coscatter_block block;
    PetscScalar *local;
    check(coscatter_scatter(world, grid, COSCATTER_SUM, coscatter_array_of(cells, n),
                            coscatter_array_of(masses, n), NULL, &result));
    check(coscatter_local(result, COSCATTER_F64, &block));
    PetscCall(VecGetArrayWrite(mass, &local));
    PetscCall(PetscMemcpy(local, block.values, block.count * sizeof *local));
    PetscCall(VecRestoreArrayWrite(mass, &local));
    coscatter_result_free(result);

    check(coscatter_close(world)); /* Once, at the end. */
    coscatter_layout_free(grid);
    coscatter_world_free(world);
    return 0;
}

int main(int argc, char **argv) {
    int rank;
    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    MPI_Comm_rank(PETSC_COMM_WORLD, &rank);

    static PetscInt cells[WRITES];
    static PetscScalar masses[WRITES];
    srand(rank + 1);
    for (int i = 0; i < WRITES; i++) {
        cells[i] = rand() % (i % 3 ? CELLS : 7);
        masses[i] = rand() % 1000 / 8.0; /* These add without rounding, so the old way is exact too. */
    }
    Vec old_mass, new_mass;
    PetscBool agree;
    PetscCall(VecCreateMPI(PETSC_COMM_WORLD, PETSC_DECIDE, CELLS, &old_mass));
    PetscCall(VecDuplicate(old_mass, &new_mass));
    PetscCall(before(old_mass, WRITES, cells, masses));
    PetscCall(after(new_mass, WRITES, cells, masses));
    PetscCall(VecEqual(old_mass, new_mass, &agree));
    printf("rank %d: before and after %s\n", rank, agree ? "agree" : "DIFFER");
    PetscCall(VecDestroy(&old_mass));
    PetscCall(VecDestroy(&new_mass));
    PetscCall(PetscFinalize());
    return !agree;
}
