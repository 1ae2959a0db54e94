// Tiny rounds, one after another, through the C API: `short ROUNDS [read]`. short.f90 and short.py do the same.
// Those of bench/run take about three times as long, since its work between them leaves the code cold.
//
//     cc -O2 bench/short.c $(pkg-config --cflags --libs coscatter) -o short
//     COSCATTER_DURABILITY=bare coscatter run -n 8 --hosts 4 -- ./short 2000 read
//
// A rank makes 1,000 new writes a round into its 3,125 cells, 5% of them into the next rank's. Their values are whole
// numbers, so each rank checks its block against a plain sum. With `read`, rank 0 then times reads of one remote cell,
// while all the other ranks compute.

#include <coscatter.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { WRITES = 1000, FOREIGN = 50, OWNED = 3125 };

static void check(coscatter_status status) {
    if (status != COSCATTER_OK) fprintf(stderr, "%s\n", coscatter_last_error()), exit(1);
}

static double microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec * 1e-3;
}

static void make_writes(int round, int rank, int size, uint64_t *cell, double *value) {
    uint64_t state = (uint64_t)round * size + rank;
    for (int at = 0; at < WRITES; at++) {
        state = state * 6364136223846793005u + 1442695040888963407u;
        cell[at] = (uint64_t)((rank + (at < FOREIGN)) % size) * OWNED + (state >> 32) % OWNED;
        value[at] = (double)(state >> 24);
    }
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void report(const char *what, double *times, int count) {
    qsort(times, count, sizeof *times, ascending);
    printf("%s: median %.1f us, slowest 1%% %.1f us\n", what, times[count / 2], times[count * 99 / 100]);
}

static void time_reads(const coscatter_result *result, int rank, int size, double *times, int most) {
    int count = 0;
    for (double began = microseconds(); microseconds() < began + 2e6;) {
        if (rank > 0 || count == most) continue;
        uint64_t cell = (uint64_t)(1 + count % (size - 1)) * OWNED;
        double value, asked = microseconds();
        check(coscatter_read(result, &cell, 1, COSCATTER_F64, &value, 1));
        times[count++] = microseconds() - asked;
    }
    if (count) report("read", times, count);
}

int main(int argc, char **argv) {
    int rounds = argc > 1 ? atoi(argv[1]) : 0;
    if (rounds < 1) return fputs("usage: short ROUNDS [read]\n", stderr), 2;
    static uint64_t cell[WRITES];
    static double value[WRITES], want[OWNED];
    double *times = malloc(rounds * sizeof *times);
    coscatter_world *world;
    coscatter_world_info info;
    coscatter_layout *layout;
    coscatter_result *result = NULL;
    check(coscatter_join(NULL, &world));
    check(coscatter_info(world, &info));
    int rank = info.rank, size = info.size;
    check(coscatter_layout_blocks(world, (uint64_t)size * OWNED, 1, &layout));
    for (int round = 0; round < rounds; round++) {
        memset(want, 0, sizeof want);
        make_writes(round, (rank + size - 1) % size, size, cell, value);
        for (int at = 0; at < FOREIGN; at++) want[cell[at] % OWNED] += value[at];
        make_writes(round, rank, size, cell, value);
        for (int at = FOREIGN; at < WRITES; at++) want[cell[at] % OWNED] += value[at];

        coscatter_array cells = {cell, WRITES, COSCATTER_U64}, values = {value, WRITES, COSCATTER_F64};
        coscatter_block mine;
        double began = microseconds();
        coscatter_result_free(result);
        check(coscatter_scatter(world, layout, COSCATTER_SUM, cells, values, NULL, &result));
        check(coscatter_local(result, COSCATTER_F64, &mine));
        times[round] = microseconds() - began;
        if (memcmp(mine.values, want, sizeof want)) return fprintf(stderr, "round %d is wrong\n", round), 1;
    }
    if (rank == 0) report("round", times, rounds);
    if (argc > 2 && size > 1) time_reads(result, rank, size, times, rounds);
    check(coscatter_close(world));
    coscatter_result_free(result), coscatter_layout_free(layout), coscatter_world_free(world), free(times);
}
