// Halos against their rivals, on a cube of ranks: `halo ghosts SIDE LAYERS FIELDS ROUNDS` or `halo shared SIDE ROUNDS`.
// Each round has new values, which are whole numbers, so that every contender must give the same bits.
// The rivals are PETSc's DMLocalToGlobal and DMGlobalToLocal, which also pass over the inside of each box, and for shared nodes
// a plain MPI_Isend exchange. It prints the median of the slowest rank's times. halo.f90 and halo.py time the same sums.
//
//     mpicc -O3 bench/halo.c $(pkg-config --cflags --libs coscatter petsc) -o halo
//     COSCATTER_DURABILITY=bare bench/launch 4x2 0 -x COSCATTER_DURABILITY $PWD/halo ghosts 64 1 3 100

#include <coscatter_mpi.h>
#include <petscdmda.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// PETSc wraps these to count them, which would slow the plain exchange.
#undef MPI_Irecv
#undef MPI_Isend
#undef MPI_Waitall
#undef MPI_Allreduce

enum { MOST_CONTENDERS = 4, WARM_UP = 5 };

static coscatter_world *world;
static int rank, size, parts[3], rounds;
static double *times[MOST_CONTENDERS];

static void check(coscatter_status status) {
    if (status != COSCATTER_OK) fprintf(stderr, "%s\n", coscatter_last_error()), MPI_Abort(MPI_COMM_WORLD, 1);
}

static void compare(const double *ours, const double *theirs, size_t count) {
    if (memcmp(ours, theirs, count * sizeof *ours)) fputs("the answers differ\n", stderr), MPI_Abort(MPI_COMM_WORLD, 1);
}

static void make_values(double *values, size_t count, int round) {
    uint64_t state = (uint64_t)round * size + rank;
    for (size_t at = 0; at < count; at++) values[at] = (state = state * 6364136223846793005u + 1442695040888963407u) >> 24;
}

#define TIME(contender, round, call)                                   \
    do {                                                               \
        MPI_Barrier(MPI_COMM_WORLD);                                   \
        double began = MPI_Wtime();                                    \
        call;                                                          \
        if (round >= 0) times[contender][round] = MPI_Wtime() - began; \
    } while (0)

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

// The median over the rounds of the slowest rank's time.
static void report(int contender, const char *name) {
    MPI_Allreduce(MPI_IN_PLACE, times[contender], rounds, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    qsort(times[contender], rounds, sizeof(double), ascending);
    if (rank == 0) printf("%-18s %9.1f us\n", name, 1e6 * times[contender][rounds / 2]);
}

static void race_ghosts(int side, int layers, int fields) {
    DM grid;
    Vec local, global;
    double *theirs;
    int shape[] = {side * parts[0], side * parts[1], side * parts[2]}, padded = side + 2 * layers;
    PetscInitializeNoArguments();
    DMDACreate3d(PETSC_COMM_WORLD, DM_BOUNDARY_PERIODIC, DM_BOUNDARY_PERIODIC, DM_BOUNDARY_PERIODIC, DMDA_STENCIL_BOX, shape[0],
                 shape[1], shape[2], parts[0], parts[1], parts[2], fields, layers, NULL, NULL, NULL, &grid);
    DMSetUp(grid), DMCreateLocalVector(grid, &local), DMCreateGlobalVector(grid, &global);

    coscatter_layout *layout;
    coscatter_halo *halo;
    coscatter_grid same = {3, {shape[0], shape[1], shape[2]}, COSCATTER_ORDER_FORTRAN, fields, {true, true, true}};
    check(coscatter_layout_even_grid(&same, parts, &layout));
    check(coscatter_halo_new(world, layout, (int[]){layers, layers, layers}, NULL, &halo));
    size_t count = (size_t)padded * padded * padded * fields;
    double *ours = malloc(count * sizeof *ours);

    for (int round = -WARM_UP; round < rounds; round++) {
        make_values(ours, count, round);
        TIME(0, round, check(coscatter_halo_combine(halo, COSCATTER_SUM, &coscatter_field_of(ours, count), 1, NULL)));
        VecZeroEntries(global);
        VecGetArray(local, &theirs), make_values(theirs, count, round), VecRestoreArray(local, &theirs);
        TIME(1, round, DMLocalToGlobal(grid, local, ADD_VALUES, global));
        TIME(3, round, DMGlobalToLocal(grid, global, INSERT_VALUES, local));
        TIME(2, round, check(coscatter_halo_fill(halo, &coscatter_field_of(ours, count), 1, NULL)));
        VecGetArray(local, &theirs), compare(ours, theirs, count), VecRestoreArray(local, &theirs);
    }
    report(0, "coscatter combine"), report(1, "DMLocalToGlobal"), report(2, "coscatter fill"), report(3, "DMGlobalToLocal");
    VecDestroy(&local), VecDestroy(&global), DMDestroy(&grid), PetscFinalize();
    coscatter_halo_free(halo), coscatter_layout_free(layout), free(ours);
}

typedef struct {
    int rank, count, *nodes;
    double *sent, *received;
} Neighbour;

static void exchange(const Neighbour *all, int neighbours, double *force) {
    MPI_Request requests[2 * 26];
    for (int n = 0; n < neighbours; n++)
        MPI_Irecv(all[n].received, all[n].count, MPI_DOUBLE, all[n].rank, 0, MPI_COMM_WORLD, &requests[n]);
    for (int n = 0; n < neighbours; n++) {
        for (int at = 0; at < all[n].count; at++) all[n].sent[at] = force[all[n].nodes[at]];
        MPI_Isend(all[n].sent, all[n].count, MPI_DOUBLE, all[n].rank, 0, MPI_COMM_WORLD, &requests[neighbours + n]);
    }
    MPI_Waitall(2 * neighbours, requests, MPI_STATUSES_IGNORE);
    for (int n = 0; n < neighbours; n++)
        for (int at = 0; at < all[n].count; at++) force[all[n].nodes[at]] += all[n].received[at];
}

// Each rank has side^3 hexahedra, and their nodes.
static void race_shared(int side) {
    int row = side + 1, count = row * row * row, neighbours = 0;
    int me[] = {rank % parts[0], rank / parts[0] % parts[1], rank / parts[0] / parts[1]};
    uint64_t *ids = malloc(count * sizeof *ids);
    for (int node = 0; node < count; node++) {
        uint64_t at[] = {me[0] * side + node % row, me[1] * side + node / row % row, me[2] * side + node / row / row};
        ids[node] = at[0] | at[1] << 20 | at[2] << 40;
    }
    Neighbour all[26];
    for (int other = 0; other < size; other++) {
        int its[] = {other % parts[0], other / parts[0] % parts[1], other / parts[0] / parts[1]}, shared = 0;
        int *nodes = malloc(count * sizeof *nodes);
        for (int node = 0; node < count && other != rank; node++) {
            int axes = 0;
            for (int axis = 0; axis < 3; axis++) axes += (ids[node] >> 20 * axis & 0xfffff) - its[axis] * side <= (uint64_t)side;
            if (axes == 3) nodes[shared++] = node;
        }
        if (shared) all[neighbours++] = (Neighbour){other, shared, nodes, malloc(8 * shared), malloc(8 * shared)};
        else free(nodes);
    }
    coscatter_halo *halo;
    check(coscatter_shared_new(world, coscatter_array_of(ids, count), &halo));
    double *ours = malloc(count * sizeof *ours), *theirs = malloc(count * sizeof *theirs);
    for (int round = -WARM_UP; round < rounds; round++) {
        make_values(ours, count, round);
        TIME(0, round, check(coscatter_halo_combine(halo, COSCATTER_SUM, &coscatter_field_of(ours, count), 1, NULL)));
        make_values(theirs, count, round);
        TIME(1, round, exchange(all, neighbours, theirs));
        compare(ours, theirs, count);
    }
    report(0, "coscatter combine"), report(1, "MPI_Isend");
    for (int n = 0; n < neighbours; n++) free(all[n].nodes), free(all[n].sent), free(all[n].received);
    coscatter_halo_free(halo), free(ids), free(ours), free(theirs);
}

int main(int argc, char **argv) {
    bool has_ghosts = argc == 6 && !strcmp(argv[1], "ghosts"), is_good = has_ghosts || (argc == 4 && !strcmp(argv[1], "shared"));
    for (int nth = 2; nth < argc; nth++) is_good &= atoi(argv[nth]) > 0;
    if (!is_good) return fputs("usage: halo ghosts SIDE LAYERS FIELDS ROUNDS | halo shared SIDE ROUNDS\n", stderr), 2;
    rounds = atoi(argv[argc - 1]);
    for (int nth = 0; nth < MOST_CONTENDERS; nth++) times[nth] = calloc(rounds, sizeof(double));
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size), MPI_Dims_create(size, 3, parts);
    check(coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world));
    if (has_ghosts) race_ghosts(atoi(argv[2]), atoi(argv[3]), atoi(argv[4]));
    else race_shared(atoi(argv[2]));
    check(coscatter_close(world));
    coscatter_world_free(world);
    MPI_Finalize();
}
