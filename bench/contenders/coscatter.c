/* coscatter through its public C API, with its default settings. Both promise correctly rounded sums.
 * The stores go where the testbed says. `run` compiles this again, with a BUILD, for each other build. */
#include "../contender.h"
#include <coscatter_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifndef BUILD
#define BUILD "coscatter"
#endif

typedef struct { coscatter_world *world; coscatter_layout *grid; } Side;
static Side stored, bare;

static void check(coscatter_status status) {
    if (status == COSCATTER_OK) return;
    fprintf(stderr, BUILD ": %s\n", coscatter_last_error());
    MPI_Abort(MPI_COMM_WORLD, 2);
}

static void join(Side *side, const Job *job, const char *setting, const char *value) {
    coscatter_config *config;
    check(coscatter_config_new(&config));
    check(coscatter_config_set(config, setting, value));
    check(coscatter_join_mpi(MPI_COMM_WORLD, config, &side->world));
    check(coscatter_layout_blocks(side->world, job->shape.cells, 1, &side->grid));
    coscatter_config_free(config);
}

static void scatter(Side *side, size_t n, const uint64_t *index, const double *value, double *block) {
    coscatter_array cells = {index, n, COSCATTER_U64}, values = {value, n, COSCATTER_F64};
    coscatter_result *result;
    coscatter_block mine;
    check(coscatter_scatter(side->world, side->grid, COSCATTER_SUM, cells, values, NULL, &result));
    check(coscatter_local(result, COSCATTER_F64, &mine));
    memcpy(block, mine.values, mine.count * sizeof *block);
    coscatter_result_free(result);
}

static void leave(Side *side) {
    check(coscatter_close(side->world));
    coscatter_layout_free(side->grid), coscatter_world_free(side->world);
}

static void start_stored(const Job *job) {
    char store[4096];
    snprintf(store, sizeof store, "%s/" BUILD, getenv("TESTBED_STORES"));
    join(&stored, job, "COSCATTER_STORE", store);
}
static void start_bare(const Job *job) { join(&bare, job, "COSCATTER_DURABILITY", "bare"); }
static void scatter_stored(const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    scatter(&stored, n, index, value, block);
}
static void scatter_bare(const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    scatter(&bare, n, index, value, block);
}
static void stop_stored(void) { leave(&stored); }
static void stop_bare(void) { leave(&bare); }

CONTENDER(BUILD, 1, start_stored, scatter_stored, stop_stored)
CONTENDER(BUILD "-bare", 1, start_bare, scatter_bare, stop_bare)
