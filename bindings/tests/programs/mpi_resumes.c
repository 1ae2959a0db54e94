/* A program that needs MPI and resumes. Start S waits after step S + 1 for as long as there is a file `hold-S`.
 * If that has a number, the rank with that number dies there. With an argument, it joins without its communicator. */
#include <coscatter_mpi.h>
#include <inttypes.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define STEPS 5
#define CHECK(call) \
    if ((call) != 0) return fprintf(stderr, "failed: %s\n", coscatter_last_error()), 1

static void hold(int rank, int start) {
    char name[32];
    int victim;
    snprintf(name, sizeof name, "hold-%d", start);
    FILE *file = fopen(name, "r");
    if (file == NULL) return;
    if (fscanf(file, "%d", &victim) == 1 && victim == rank) raise(SIGKILL);
    fclose(file);
    printf("start %d holds\n", start);
    while (access(name, F_OK) == 0) usleep(20000);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    static char lines[BUFSIZ];
    setvbuf(stdout, lines, _IOLBF, sizeof lines);
    coscatter_world *world;
    coscatter_saved saved;
    int rank, start = atoi(getenv("COSCATTER_RESTARTS"));
    char host[256], input[32] = "none";
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    gethostname(host, sizeof host);
    if (rank == 0 && scanf("%31s", input) != 1) clearerr(stdin);
    CHECK(argc > 1 ? coscatter_join(NULL, &world) : coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world));
    CHECK(coscatter_last_checkpoint(world, &saved));
    struct {
        uint64_t step, value;
    } state = {0, (uint64_t)rank + 1};
    if (saved.round != 0) CHECK(coscatter_restore(world, saved.round, saved.first, &state, 1, sizeof state));
    printf("start %d rank %d on %s after step %" PRIu64 " input %s\n", start, rank, host, state.step, input);
    uint64_t sum = 0;
    for (;;) {
        MPI_Allreduce(&state.value, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        if (state.step == STEPS) break;
        state.step += 1;
        state.value = (state.value * state.value + sum) % 1000003;
        CHECK(coscatter_checkpoint(world, NULL, 0, &state, 1, sizeof state, NULL));
        if (state.step == (uint64_t)start + 1) hold(rank, start);
    }
    if (rank == 0) printf("result %" PRIu64 "\n", sum);
    CHECK(coscatter_close(world));
    return MPI_Finalize();
}
