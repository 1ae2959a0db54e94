/* Joins a world from an MPI communicator.
 *
 * This header is all the MPI there is in coscatter. Your compiler builds it against your MPI,
 * so one build of the library serves them all. */
#ifndef COSCATTER_MPI_H
#define COSCATTER_MPI_H

#include "coscatter.h"
#include <mpi.h>

static inline int coscatter_mpi_allgather(void *comm, const void *mine, void *all, size_t bytes) {
    return MPI_Allgather(mine, (int)bytes, MPI_BYTE, all, (int)bytes, MPI_BYTE, *(MPI_Comm *)comm);
}

/**
 * Collective over `comm`: makes a world of its ranks, in its order. There are no seeds or key to set.
 * `config` may be NULL, for the settings in the environment. Unless they name a store,
 * the world is bare: its results die with their ranks.
 *
 * MPI is used only during this call, and only on this thread, so any threading level will do.
 */
static inline coscatter_status coscatter_join_mpi(MPI_Comm comm, const coscatter_config *config,
                                                  coscatter_world **world) {
    int started = 0, finished = 0, inter = 0, rank = -1, size = 0, all = 0;
    MPI_Initialized(&started);
    MPI_Finalized(&finished);
    /* MPI would end the program over these mistakes. A size of 0 makes them an error instead. */
    if (started && !finished && comm != MPI_COMM_NULL) {
        MPI_Comm_test_inter(comm, &inter);
        MPI_Comm_rank(comm, &rank);
        if (!inter) MPI_Comm_size(comm, &size);
        MPI_Comm_size(MPI_COMM_WORLD, &all);
    }
    if (size == 1 && all == 1) {
        coscatter_status status = coscatter_check_mpi_singleton(config);
        if (world) *world = NULL;
        if (status != COSCATTER_OK) return status;
    }
    return coscatter_join_allgather(config, rank, size, coscatter_mpi_allgather, &comm, world);
}

#endif
