/* Two cases with one name, one after the other, each on one rank. So no process joins twice.
 * Each says whether it has begun from nothing. */
#include <coscatter_mpi.h>
#include <stdio.h>

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int turn = 0; turn < 2; turn++) {
        coscatter_world *world;
        coscatter_saved saved;
        MPI_Barrier(MPI_COMM_WORLD);
        if (turn != rank) continue;
        if (coscatter_join_mpi(MPI_COMM_SELF, NULL, &world) != 0) {
            printf("case %d is refused: %s\n", rank, coscatter_last_error());
            continue;
        }
        if (coscatter_last_checkpoint(world, &saved) != 0) return 1;
        printf("case %d %s\n", rank, saved.round == 0 ? "begins" : "resumes");
        if (coscatter_checkpoint(world, NULL, 0, &rank, 1, sizeof rank, NULL) != 0) return 1;
        if (coscatter_close(world) != 0) return 1;
    }
    return MPI_Finalize();
}
