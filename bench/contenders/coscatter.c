/* coscatter through its public C API, with its default settings. Both promise correctly rounded sums.
 * The stores go where the testbed says. `run` compiles this again, with a BUILD, for each other build. */
#include "../contender.h"
#include <coscatter_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifndef BUILD
#define BUILD "coscatter"
#define IS_NEWEST
#endif

typedef struct { coscatter_world *world; coscatter_layout *grid; void *prepared; } Side;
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

#ifdef TASK_gather
static void step(Side *side, const Job *job, size_t n, const uint64_t *index, const double *block, double *value) {
    coscatter_array cells = {index, n, COSCATTER_U64}, mine = {block, job->owned, COSCATTER_F64};
    check(coscatter_gather(side->world, side->grid, mine, cells, value, n, NULL));
}
#else
static void step(Side *side, const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    coscatter_array cells = {index, n, COSCATTER_U64}, values = {value, n, COSCATTER_F64};
    coscatter_result *result;
    coscatter_options options = {.out = block, .out_count = job->owned};
#ifdef TASK_pattern
    /* The first step is untimed. */
    if (!side->prepared) check(coscatter_pattern_new(side->world, side->grid, cells, 0, (coscatter_pattern **)&side->prepared));
    check(coscatter_pattern_scatter(side->prepared, COSCATTER_SUM, values, &options, &result));
#else
    check(coscatter_scatter(side->world, side->grid, COSCATTER_SUM, cells, values, &options, &result));
#endif
    coscatter_result_free(result);
}
#endif

static void leave(Side *side) {
    check(coscatter_close(side->world));
    coscatter_layout_free(side->grid), coscatter_world_free(side->world);
}

static void join_stored(Side *side, const Job *job, const char *folder) {
    char store[4096];
    snprintf(store, sizeof store, "%s/%s", getenv("TESTBED_STORES"), folder);
    join(side, job, "COSCATTER_STORE", store);
}
static void start_stored(const Job *job) { join_stored(&stored, job, BUILD); }
static void start_bare(const Job *job) { join(&bare, job, "COSCATTER_DURABILITY", "bare"); }
static void step_stored(const Job *job, size_t n, const uint64_t *index, const double *in, double *out) {
    step(&stored, job, n, index, in, out);
}
static void step_bare(const Job *job, size_t n, const uint64_t *index, const double *in, double *out) {
    step(&bare, job, n, index, in, out);
}
static void stop_stored(void) { leave(&stored); }
static void stop_bare(void) { leave(&bare); }

CONTENDER(BUILD, 1, start_stored, step_stored, stop_stored)
CONTENDER(BUILD "-bare", 1, start_bare, step_bare, stop_bare)

/* Not a gather, but `read` of a committed round that holds the same blocks. */
#ifdef TASK_gather
static Side reading;

static void commit_block(const Job *job, size_t n, const uint64_t *index, const double *block, double *value) {
    uint64_t *own = malloc(job->owned * sizeof *own + 1);
    for (uint64_t i = 0; i < job->owned; i++) own[i] = job->first + i;
    coscatter_array cells = {own, job->owned, COSCATTER_U64}, values = {block, job->owned, COSCATTER_F64};
    coscatter_result_free(reading.prepared);
    check(coscatter_scatter(reading.world, reading.grid, COSCATTER_SUM, cells, values, NULL, (coscatter_result **)&reading.prepared));
    free(own);
}
static void start_reading(const Job *job) { join(&reading, job, "COSCATTER_DURABILITY", "bare"); }
static void read_cells(const Job *job, size_t n, const uint64_t *index, const double *block, double *value) {
    check(coscatter_read(reading.prepared, index, n, COSCATTER_F64, value, n));
}
static void stop_reading(void) { leave(&reading); }

CONTENDER(BUILD "-read", 1, start_reading, read_cells, stop_reading, commit_block)
#endif

/* The same writes, added in parts. */
#if defined IS_NEWEST && defined TASK_scatter
enum { PART = 100000 };
static Side adding;

static void accumulate(const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    coscatter_options options = {.out = block, .out_count = job->owned};
    coscatter_accumulation *writes;
    coscatter_result *result;
    check(coscatter_accumulate(adding.world, adding.grid, COSCATTER_SUM, COSCATTER_F64, &options, &writes));
    for (size_t at = 0; at < n; at += PART) {
        size_t count = n - at < PART ? n - at : PART;
        check(coscatter_accumulate_add(writes, coscatter_array_of(index + at, count), coscatter_array_of(value + at, count)));
    }
    check(coscatter_accumulate_finish(&writes, &result));
    coscatter_result_free(result);
}
static void start_adding(const Job *job) { join(&adding, job, "COSCATTER_DURABILITY", "bare"); }
static void stop_adding(void) { leave(&adding); }

CONTENDER("coscatter-accumulate", 1, start_adding, accumulate, stop_adding)
#endif

/* The same writes, far apart in a vast array. An older build may have no way to walk the touched cells. */
#if defined IS_NEWEST && defined TASK_scatter
enum { STRIDE = 9600, WALKED = 256 };
static Side vast_stored, vast_bare;

static void scatter_vast(Side *side, const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    uint64_t *spread = malloc(n * sizeof *spread + 1), cursor = 0, cell[WALKED];
    double sum[WALKED];
    for (size_t i = 0; i < n; i++) spread[i] = index[i] * STRIDE;
    coscatter_array cells = {spread, n, COSCATTER_U64}, values = {value, n, COSCATTER_F64};
    coscatter_result *result;
    check(coscatter_scatter(side->world, side->grid, COSCATTER_SUM, cells, values, NULL, &result));
    memset(block, 0, job->owned * sizeof *block);
    for (size_t count = 1; count;) {
        check(coscatter_touched(result, &cursor, cell, COSCATTER_F64, sum, WALKED, &count));
        for (size_t i = 0; i < count; i++) block[cell[i] / STRIDE - job->first] = sum[i];
    }
    coscatter_result_free(result), free(spread);
}

static Job widened(Job job) { return job.shape.cells = block_of(&job.shape) * job.shape.ranks * STRIDE, job; }
static void start_vast_stored(const Job *job) {
    Job wide = widened(*job);
    join_stored(&vast_stored, &wide, "vast");
}
static void start_vast_bare(const Job *job) {
    Job wide = widened(*job);
    join(&vast_bare, &wide, "COSCATTER_DURABILITY", "bare");
}
static void scatter_vast_stored(const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    scatter_vast(&vast_stored, job, n, index, value, block);
}
static void scatter_vast_bare(const Job *job, size_t n, const uint64_t *index, const double *value, double *block) {
    scatter_vast(&vast_bare, job, n, index, value, block);
}
static void stop_vast_stored(void) { leave(&vast_stored); }
static void stop_vast_bare(void) { leave(&vast_bare); }

CONTENDER("coscatter-vast", 1, start_vast_stored, scatter_vast_stored, stop_vast_stored)
CONTENDER("coscatter-vast-bare", 1, start_vast_bare, scatter_vast_bare, stop_vast_bare)
#endif
