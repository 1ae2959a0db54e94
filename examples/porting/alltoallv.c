/* An MPI_Alltoallv deposit, before and after. Its main compares the two.
 *
 *     mpicc alltoallv.c $(pkg-config --cflags --libs coscatter) && mpirun -n 4 ./a.out
 */
#include <coscatter_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WRITES = 50000, BLOCK = 1000, MAX_RANKS = 64 };

static void check(coscatter_status status) {
    if (status == COSCATTER_OK) return;
    fprintf(stderr, "%s\n", coscatter_last_error());
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void before(int ranks, int n, const int64_t *cells, const double *masses, double *mass) {
    int sent[MAX_RANKS] = {0}, got[MAX_RANKS], sent_at[MAX_RANKS + 1] = {0}, got_at[MAX_RANKS + 1] = {0};
    for (int i = 0; i < n; i++) sent[cells[i] / BLOCK]++;
    MPI_Alltoall(sent, 1, MPI_INT, got, 1, MPI_INT, MPI_COMM_WORLD);
    for (int r = 0; r < ranks; r++) {
        sent_at[r + 1] = sent_at[r] + sent[r];
        got_at[r + 1] = got_at[r] + got[r];
    }
    int total = got_at[ranks], next[MAX_RANKS]; /* Under skew, total has no bound. */
    int64_t *out_cells = malloc(n * sizeof *cells), *in_cells = malloc(total * sizeof *cells);
    double *out_masses = malloc(n * sizeof *masses), *in_masses = malloc(total * sizeof *masses);
    memcpy(next, sent_at, sizeof next);
    for (int i = 0; i < n; i++) {
        int at = next[cells[i] / BLOCK]++;
        out_cells[at] = cells[i];
        out_masses[at] = masses[i];
    }
    MPI_Alltoallv(out_cells, sent, sent_at, MPI_INT64_T, in_cells, got, got_at, MPI_INT64_T, MPI_COMM_WORLD);
    MPI_Alltoallv(out_masses, sent, sent_at, MPI_DOUBLE, in_masses, got, got_at, MPI_DOUBLE, MPI_COMM_WORLD);
    memset(mass, 0, BLOCK * sizeof *mass);
    for (int i = 0; i < total; i++) mass[in_cells[i] % BLOCK] += in_masses[i];
    free(out_cells), free(in_cells), free(out_masses), free(in_masses);
}

static void after(int ranks, int n, const int64_t *cells, const double *masses, double *mass) {
    coscatter_world *world; /* Once, after MPI_Init. */
    coscatter_layout *grid;
    check(coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world));
    check(coscatter_layout_blocks(world, (uint64_t)ranks * BLOCK, 1, &grid));

    coscatter_result *result; /* Each step. */
    coscatter_block block;
    check(coscatter_scatter(world, grid, COSCATTER_SUM, coscatter_array_of(cells, n),
                            coscatter_array_of(masses, n), NULL, &result));
    check(coscatter_local(result, COSCATTER_F64, &block));
    memcpy(mass, block.values, block.count * sizeof *mass); /* Or use block.values where it is. */
    coscatter_result_free(result);

    check(coscatter_close(world)); /* Once, at the end. */
    coscatter_layout_free(grid);
    coscatter_world_free(world);
}

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (ranks > MAX_RANKS) MPI_Abort(MPI_COMM_WORLD, 1);

    static int64_t cells[WRITES];
    static double masses[WRITES], old_mass[BLOCK], new_mass[BLOCK];
    srand(rank + 1);
    for (int i = 0; i < WRITES; i++) {
        cells[i] = rand() % (i % 3 ? ranks * BLOCK : 7);
        masses[i] = rand() % 1000 / 8.0; /* These add without rounding, so the old way is exact too. */
    }
    before(ranks, WRITES, cells, masses, old_mass);
    after(ranks, WRITES, cells, masses, new_mass);
    int differ = memcmp(old_mass, new_mass, sizeof old_mass) != 0;
    printf("rank %d: before and after %s\n", rank, differ ? "DIFFER" : "agree");
    MPI_Finalize();
    return differ;
}
