/* The plain join after MPI_Init, which may set a launcher's variables. */
#include <coscatter.h>
#include <mpi.h>
#include <stdio.h>

int main(void) {
    coscatter_world *world;
    coscatter_world_info info;
    MPI_Init(NULL, NULL);
    if (coscatter_join(NULL, &world) != 0 || coscatter_info(world, &info) != 0) {
        puts(coscatter_last_error());
        return 1;
    }
    printf("%d rank\n", (int)info.size);
    return coscatter_close(world) != 0 || MPI_Finalize() != MPI_SUCCESS;
}
