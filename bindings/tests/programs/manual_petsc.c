/* Holds the manual's lines for PETSc, which are in EXAMPLE, against the calls that they replace. */
#include <coscatter_mpi.h>
#include <petscvec.h>

#define check(call) PetscCheck((call) == COSCATTER_OK, PETSC_COMM_SELF, PETSC_ERR_LIB, "%s", coscatter_last_error())

int main(int argc, char **argv) {
    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    coscatter_world *world;
    coscatter_world_info me;
    coscatter_layout *layout;
    coscatter_result *result;
    check(coscatter_join_mpi(PETSC_COMM_WORLD, NULL, &world));
    check(coscatter_info(world, &me));

    PetscInt n = 5, cells[] = {17, -1, 17, 1000, 400 + me.rank};
    PetscScalar masses[] = {0.5, 8, 0.25, 2, 1};
    Vec mass, expected;
    PetscCall(VecCreateMPI(PETSC_COMM_WORLD, PETSC_DECIDE, 1001, &mass));
    PetscCall(VecSet(mass, 9));
    PetscCall(VecDuplicate(mass, &expected));
    PetscCall(VecSetOption(expected, VEC_IGNORE_NEGATIVE_INDICES, PETSC_TRUE));
    PetscCall(VecZeroEntries(expected));
    PetscCall(VecSetValues(expected, n, cells, masses, ADD_VALUES));
    PetscCall(VecAssemblyBegin(expected));
    PetscCall(VecAssemblyEnd(expected));

#include EXAMPLE

    PetscBool agree;
    PetscCall(VecEqual(mass, expected, &agree));
    check(coscatter_close(world));
    PetscCall(PetscFinalize());
    return !agree;
}
