// Exchanges, broadcasts and allgathers against MPI: `records COUNT RACE...`. bench/steps starts it.
//
// Each rank has COUNT records of 48 bytes. A race is TASK:WAY, and prints the median of the slowest rank's microseconds.
//   mixed     each record goes to a random rank, so MPI must first group them
//   grouped   the same, with each rank's records together already
//   cast      a broadcast of rank 0's
//   all       an allgather of a share of each rank's, which together are COUNT
// The ways are mpi, alone (a round) and in (inside a step). Both sides allocate what arrives anew, in huge pages.
// The races take turns, and every result is checked.
//
//     mpicc -O3 bench/records.c $(pkg-config --cflags --libs coscatter) -o records
//     bench/steps ./records 4x2 1e6 mixed:mpi mixed:alone cast:mpi cast:alone

#include <coscatter_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

typedef struct {
    uint64_t words[6];
} Record;

static coscatter_world *world;
static int rank, size, count, *ranks[2];
static Record *records, *grouped;
static MPI_Datatype RECORD;

static void fail(const char *why) { fprintf(stderr, "%s\n", why), MPI_Abort(MPI_COMM_WORLD, 1); }

static void check(coscatter_status status) {
    if (status != COSCATTER_OK) fail(coscatter_last_error());
}

static Record *room_for(size_t count) {
    size_t huge = 2 << 20, bytes = count * sizeof(Record);
    if (bytes < huge) return malloc(bytes);
    Record *room = aligned_alloc(huge, bytes = (bytes / huge + 1) * huge);
    return madvise(room, bytes, MADV_HUGEPAGE), room;
}

static int offsets(const int *counts, int *firsts) {
    int all = 0;
    for (int r = 0; r < size; all += counts[r++]) firsts[r] = all;
    return all;
}

static coscatter_records by_mpi(char task) {
    int out[size], in[size], from[size], to[size], share = count / size;
    if (task == 'a') MPI_Allgather(&share, 1, MPI_INT, in, 1, MPI_INT, MPI_COMM_WORLD);
    else {
        const int *owners = ranks[task == 'g'];
        memset(out, 0, sizeof out);
        for (int at = 0; at < count; at++) out[owners[at]]++;
        MPI_Alltoall(out, 1, MPI_INT, in, 1, MPI_INT, MPI_COMM_WORLD), offsets(out, from);
        if (task == 'm')
            for (int at = 0; at < count; at++) grouped[from[owners[at]]++] = records[at];
        offsets(out, from);
    }
    int all = offsets(in, to);
    Record *arrived = room_for(all);
    if (task == 'a') MPI_Allgatherv(records, share, RECORD, arrived, in, to, RECORD, MPI_COMM_WORLD);
    else MPI_Alltoallv(task == 'm' ? grouped : records, out, from, RECORD, arrived, in, to, RECORD, MPI_COMM_WORLD);
    return (coscatter_records){arrived, all};
}

// Gives the slowest rank's time, and a digest of what has come to this one.
static double call(char task, char way, uint64_t *digest) {
    coscatter_records got = {0};
    if (task == 'c') got = (coscatter_records){memcpy(grouped, records, count * sizeof(Record)), count};
    MPI_Barrier(MPI_COMM_WORLD);
    double time = MPI_Wtime();
    if (task == 'c' && way == 'm') MPI_Bcast(grouped, count, RECORD, 0, MPI_COMM_WORLD);
    else if (task == 'c') check(coscatter_broadcast(world, 0, grouped, count * sizeof(Record), NULL));
    else if (way == 'm') got = by_mpi(task);
    else if (task == 'a') check(coscatter_allgather_items(world, records, count / size, sizeof(Record), NULL, &got));
    else check(coscatter_exchange(world, NULL, coscatter_array_of(ranks[task == 'g'], count), records, sizeof(Record), NULL, &got));
    time = MPI_Wtime() - time, *digest = got.count;
    MPI_Allreduce(MPI_IN_PLACE, &time, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    for (size_t at = 0; at < 6 * got.count; at++) *digest += ((uint64_t *)got.items)[at] * (2 * at + 1);
    if (got.owner) coscatter_records_free(&got);
    else if (task != 'c') free(got.items);
    return 1e6 * time;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int argc, char **argv) {
    if (argc < 3) return fputs("usage: records COUNT TASK:WAY...\n", stderr), 2;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Type_contiguous(6, MPI_UINT64_T, &RECORD), MPI_Type_commit(&RECORD);
    check(coscatter_join_mpi(MPI_COMM_WORLD, NULL, &world));
    count = atof(argv[1]), records = room_for(count), grouped = room_for(count);
    ranks[0] = malloc(4 * count), ranks[1] = malloc(4 * count);
    uint64_t state = rank, due, digest;
    for (int at = 0; at < 6 * count; at++) {
        records[at / 6].words[at % 6] = state = state * 6364136223846793005u + 1442695040888963407u;
        ranks[0][at / 6] = (state >> 33) % size, ranks[1][at / 6] = (int64_t)(at / 6) * size / count;
    }
    enum { LAPS = 3 };
    int calls = count > 1e5 ? 3 : count > 3e3 ? 20 : 200;
    double times[argc][LAPS * calls];
    for (int lap = 0; lap < LAPS; lap++)
        for (int race = 2; race < argc; race++) {
            const char *way = strchr(argv[race], ':');
            if (!way || !strchr("mgca", *argv[race])) fail("a race is TASK:WAY");
            coscatter_step *step = NULL;
            call(*argv[race], 'm', &due);
            if (way[1] == 'i') check(coscatter_step_begin(world, &step));
            for (int nth = 0; nth < calls; nth++) {
                times[race][lap * calls + nth] = call(*argv[race], way[1], &digest);
                if (digest != due) fail("the answers differ");
            }
            if (step) check(coscatter_step_commit(&step, 0));
        }
    for (int race = 2; race < argc && rank == 0; race++) {
        qsort(times[race], LAPS * calls, sizeof(double), ascending);
        printf("%.0f%s", times[race][LAPS * calls / 2], race + 1 < argc ? "  " : "\n");
    }
    check(coscatter_close(world));
    coscatter_world_free(world);
    MPI_Finalize();
}
