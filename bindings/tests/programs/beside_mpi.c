/* Worlds inside an MPI program that asks for no threads. */
#include "expect.h"
#include <coscatter_mpi.h>
#include <unistd.h>

static int rank, size;
static coscatter_world *world;

static void two_halves_are_worlds_of_their_own(void) {
    MPI_Comm half;
    int expected, half_rank;
    coscatter_world_info me;
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, &half);
    MPI_Comm_rank(half, &half_rank);
    MPI_Allreduce(&rank, &expected, 1, MPI_INT, MPI_SUM, half);
    OK(coscatter_join_mpi(half, NULL, &world));
    MPI_Comm_free(&half);
    OK(coscatter_info(world, &me));
    EXPECT(me.rank == half_rank && sum_over(world, rank) == expected);
    OK(coscatter_close(world));
}

static void a_stored_and_a_bare_world_share_a_process(void) {
    coscatter_config *config;
    coscatter_world *bare;
    OK(coscatter_config_new(&config));
    /* One rank speaks for all: the others are not bare, and so are refused too while there is no store. */
    if (rank == 1) OK(coscatter_config_set(config, "COSCATTER_DURABILITY", "stored"));
    EXPECT(coscatter_join_mpi(MPI_COMM_WORLD, config, &world) == COSCATTER_BAD_SETTING);
    SAYS("COSCATTER_STORE");
    char store[] = "store-XXXXXX";
    EXPECT(rank > 0 || mkdtemp(store));
    MPI_Bcast(store, sizeof store, MPI_CHAR, 0, MPI_COMM_WORLD);
    OK(coscatter_config_set(config, "COSCATTER_STORE", store));
    OK(coscatter_join_mpi(MPI_COMM_WORLD, config, &world));
    OK(coscatter_config_set(config, "COSCATTER_DURABILITY", "bare"));
    OK(coscatter_join_mpi(MPI_COMM_WORLD, config, &bare));
    coscatter_config_free(config);
    EXPECT(sum_over(world, 1) == size && sum_over(bare, 2) == 2 * size && sum_over(world, 3) == 3 * size);
    OK(coscatter_close(world));
    OK(coscatter_close(bare));
}

static void a_world_ends_without_closing(void) {
    OK(coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world));
    EXPECT(sum_over(world, 1) == size);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void messages_and_rounds_pass_each_other(void) {
    int heard, total, cell = 0;
    MPI_Request any; /* Open during the join, it would catch a stray message of ours. */
    MPI_Irecv(&heard, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &any);
    OK(coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world));

    coscatter_layout *layout;
    coscatter_pending *round;
    coscatter_result *result;
    OK(coscatter_layout_blocks(world, 1, 1, &layout));
    OK(coscatter_begin(world, layout, COSCATTER_SUM, coscatter_array_of(&cell, 1), coscatter_array_of(&rank, 1),
                       NULL, &round));
    MPI_Send(&rank, 1, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD);
    MPI_Wait(&any, MPI_STATUS_IGNORE);
    MPI_Allreduce(&rank, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    EXPECT(heard == (rank + size - 1) % size);
    OK(coscatter_wait(&round, 0, &result));
    OK(coscatter_read(result, (uint64_t[]){0}, 1, COSCATTER_I32, &heard, 1));
    EXPECT(heard == total);
    OK(coscatter_close(world));
}

/* Rank 3 holds up its half until `coscatter status` names it, as rank 1 of that half. */
static void status_finds_a_world_whose_key_nobody_was_given(void) {
    MPI_Comm half;
    char ask[200];
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    OK(coscatter_join_mpi(half, NULL, &world));
    snprintf(ask, sizeof ask, "until coscatter status --job %d | grep 'rank 1 on .*not called'; do sleep 0.1; done",
             (int)getpid());
    if (rank == 3) EXPECT(system(ask) == 0);
    sum_over(world, 1);
    OK(coscatter_close(world));
}

static void a_mistake_on_one_rank_fails_the_join_on_all(void) {
    EXPECT(coscatter_join_mpi(MPI_COMM_NULL, NULL, &world) == COSCATTER_USAGE);
    if (rank == 1) setenv("COSCATTER_BUDGTE", "1GiB", 1);
    EXPECT(coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world) != COSCATTER_OK && !world);
    SAYS("COSCATTER_BUDGTE");
}

int main(int argc, char **argv) {
    EXPECT(argc == 2 && coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world) == COSCATTER_USAGE);
    SAYS("MPI_Init");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CASE(two_halves_are_worlds_of_their_own)
    CASE(a_stored_and_a_bare_world_share_a_process)
    CASE(a_world_ends_without_closing)
    CASE(messages_and_rounds_pass_each_other)
    CASE(status_finds_a_world_whose_key_nobody_was_given)
    CASE(a_mistake_on_one_rank_fails_the_join_on_all)
    MPI_Finalize();
}
