/* The contract, as a C program sees it. */
#define _GNU_SOURCE
#include "expect.h"
#include <math.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

static coscatter_world *world;
static coscatter_world_info me;
static coscatter_layout *grid;
static coscatter_result *result;
static const uint64_t one_cell[] = {3};
static const double one_value[] = {0.5};

static coscatter_status scatter_one(const coscatter_options *options) {
    return coscatter_scatter(world, grid, COSCATTER_SUM, ALL(one_cell), ALL(one_value), options, &result);
}

static void expect_the_one_cell(const coscatter_result *of) {
    double sum;
    OK(coscatter_read(of, one_cell, 1, COSCATTER_F64, &sum, 1));
    EXPECT(sum == 0.5 * me.size);
}

#define CHECK_ROUND(T, I, op, expected)                                                      \
    do {                                                                                     \
        I cells[] = {9, 9};                                                                  \
        T values[] = {(T)(1 << me.rank), 64}, got;                                           \
        OK(coscatter_scatter(world, grid, op, ALL(cells), ALL(values), NULL, &result));      \
        OK(coscatter_read(result, (uint64_t[]){9}, 1, ALL(values).type, &got, 1));           \
        EXPECT(got == (T)(expected));                                                        \
        coscatter_result_free(result);                                                       \
    } while (0)
#define CHECK_TYPE(T)                                                          \
    CHECK_ROUND(T, int32_t, COSCATTER_SUM, (1 << me.size) - 1 + 64 * me.size); \
    CHECK_ROUND(T, uint32_t, COSCATTER_MAX, 64);                               \
    CHECK_ROUND(T, int64_t, COSCATTER_MIN, 1)
#define CHECK_INTEGER(T) \
    CHECK_TYPE(T);       \
    CHECK_ROUND(T, int32_t, COSCATTER_AND, 0);                                    \
    CHECK_ROUND(T, int64_t, COSCATTER_XOR, me.size % 2 * 64 + (1 << me.size) - 1); \
    CHECK_ROUND(T, uint64_t, COSCATTER_OR, 64 + (1 << me.size) - 1)

static void every_operation_type_and_index_gives_the_right_cells(void) {
    CHECK_TYPE(float);
    CHECK_TYPE(double);
    CHECK_INTEGER(int32_t);
    CHECK_INTEGER(int64_t);
    CHECK_INTEGER(uint32_t);
    CHECK_INTEGER(uint64_t);
}

static void ranges_components_fill_tag_and_first_index_hold(void) {
    uint64_t bounds[8] = {0}, start, end; /* The last rank owns all three cells. */
    bounds[me.size] = 3;
    coscatter_layout *pairs;
    int32_t owner;
    OK(coscatter_layout_ranges(bounds, me.size, 2, &pairs));
    OK(coscatter_layout_block(pairs, me.size - 1, &start, &end));
    OK(coscatter_layout_owner(pairs, 2, &owner));
    EXPECT(start == 0 && end == 3 && owner == me.size - 1);

    const int cells[] = {1, 3};
    const float values[] = {1, 2, 3, 4}, fill = -7, n = (float)me.size;
    coscatter_options options = {.tag = 42, .first_index = 1, .fill = &fill};
    OK(coscatter_scatter(world, pairs, COSCATTER_SUM, ALL(cells), ALL(values), &options, &result));
    coscatter_block block;
    OK(coscatter_local(result, COSCATTER_F32, &block));
    EXPECT(block.first_index == 1 && block.start == 1 && block.end == (me.rank == owner ? 4 : 1));
    coscatter_result *both[] = {result, NULL};
    OK(coscatter_open(world, block.round, pairs, COSCATTER_F32, &both[1]));
    coscatter_layout_free(pairs);
    for (int i = 0; i < 2; i++) {
        float got[4];
        OK(coscatter_read(both[i], (uint64_t[]){1, 3}, 2, COSCATTER_F32, got, 4));
        EXPECT(!memcmp(got, (float[]){n, 2 * n, 3 * n, 4 * n}, sizeof got));
    }
    EXPECT(block.tag == 42 && block.components == 2 && block.count == (me.rank == owner ? 6 : 0));
    EXPECT(!memcmp(block.values, (float[]){n, 2 * n, -7, -7, 3 * n, 4 * n}, block.count * sizeof(float)));
}

static void touched_cells_are_walked_and_merged(void) {
    coscatter_layout *pairs;
    OK(coscatter_layout_blocks(world, 100 * (uint64_t)me.size, 2, &pairs));
    const uint64_t start = 1 + 100 * (uint64_t)me.rank, next = 1 + 100 * (uint64_t)((me.rank + 1) % me.size);
    const uint64_t written[] = {next + 99, next, next + 7};
    const int32_t values[] = {5, 6, 1, 2, -7, -7}, fill = -7;
    coscatter_options options = {.first_index = 1, .fill = &fill};
    OK(coscatter_scatter(world, pairs, COSCATTER_SUM, ALL(written), ALL(values), &options, &result));
    coscatter_block block;
    OK(coscatter_describe(result, &block));
    EXPECT(!block.values && block.count == 200 && block.start == start && block.components == 2);

    uint64_t cursor = 0, cells[2];
    int32_t got[4], mine[200] = {10, 20, 30};
    size_t count;
    OK(coscatter_touched_count(result, &count));
    EXPECT(count == 3);
    OK(coscatter_touched(result, &cursor, cells, COSCATTER_I32, got, 2, &count));
    EXPECT(count == 2 && cells[0] == start && cells[1] == start + 7 && !memcmp(got, values + 2, sizeof got));
    OK(coscatter_touched(result, &cursor, cells, COSCATTER_I32, got, 2, &count));
    EXPECT(count == 1 && cells[0] == start + 99 && got[0] == 5 && got[1] == 6);
    OK(coscatter_touched(result, &cursor, cells, COSCATTER_I32, got, 2, &count));
    EXPECT(count == 0);
    EXPECT(coscatter_touched(result, &cursor, cells, COSCATTER_F32, got, 2, &count) == COSCATTER_USAGE);
    EXPECT(coscatter_touched(result, NULL, cells, COSCATTER_I32, got, 2, &count) == COSCATTER_USAGE);

    EXPECT(coscatter_merge_into(result, COSCATTER_I32, mine, 100) == COSCATTER_USAGE);
    EXPECT(coscatter_merge_into(result, COSCATTER_U32, mine, 200) == COSCATTER_USAGE);
    EXPECT(coscatter_merge_into(result, COSCATTER_I32, NULL, 200) == COSCATTER_USAGE);
    OK(coscatter_merge_into(result, COSCATTER_I32, mine, 200));
    EXPECT(!memcmp(mine, (int32_t[200]){11, 22, 30, [14] = -7, -7, [198] = 5, 6}, sizeof mine));
}

static void a_huge_array_has_no_dense_block(void) {
    OK(coscatter_layout_blocks(world, UINT64_C(1) << 50, 1, &grid));
    OK(scatter_one(NULL));
    coscatter_block block;
    size_t count;
    EXPECT(coscatter_local(result, COSCATTER_F64, &block) == COSCATTER_NO_MEMORY);
    SAYS("touched cells");
    OK(coscatter_touched_count(result, &count));
    EXPECT(count == (me.rank == 0));
    expect_the_one_cell(result);
}

static void a_begin_with_bad_arguments_is_an_open_round_that_cancels_the_next(void) {
    coscatter_pending *bad, *behind;
    OK(coscatter_begin(world, me.rank ? grid : NULL, COSCATTER_SUM, ALL(one_cell), ALL(one_value), NULL, &bad));
    OK(coscatter_begin(world, grid, COSCATTER_SUM, ALL(one_cell), ALL(one_value), NULL, &behind));
    EXPECT(coscatter_wait(&bad, 0, &result) == COSCATTER_FAILED);
    SAYS("`layout` is NULL");
    EXPECT(coscatter_wait(&behind, 0, &result) == COSCATTER_CANCELLED);

    coscatter_status begun =
        coscatter_begin(world, grid, COSCATTER_SUM, ALL(one_cell), ALL(one_value), NULL, me.rank ? &bad : NULL);
    EXPECT(begun == (me.rank ? COSCATTER_OK : COSCATTER_USAGE));
    EXPECT(scatter_one(NULL) == COSCATTER_CANCELLED);
    EXPECT(!me.rank || coscatter_wait(&bad, 0, &result) == COSCATTER_FAILED);
    OK(scatter_one(NULL));
    expect_the_one_cell(result);
}

static void open_rounds_commit_in_order_and_old_ones_expire(void) {
    coscatter_commit commit, kept[8];
    coscatter_pending *open[3];
    OK(coscatter_last_committed(world, &commit));
    EXPECT(commit.round == 0);
    for (uint64_t tag = 0; tag < 6; tag += 3) {
        for (int i = 0; i < 3; i++)
            OK(coscatter_begin(world, grid, COSCATTER_SUM, ALL(one_cell), ALL(one_value),
                               &(coscatter_options){.tag = tag + i}, &open[i]));
        bool ready;
        OK(coscatter_ready(open[2], 100, &ready));
        EXPECT(ready);
        for (int i = 0; i < 3; i++) OK(coscatter_wait(&open[i], 0, &result));
        EXPECT(!open[0] && coscatter_wait(&open[0], 0, &result) == COSCATTER_USAGE);
    }
    size_t count;
    OK(coscatter_kept(world, kept, 8, &count));
    EXPECT(count == 4 && kept[0].tag == 2 && kept[3].tag == 5 && kept[3].op == COSCATTER_SUM);
    OK(coscatter_open(world, kept[0].round, grid, kept[0].type, &result));
    expect_the_one_cell(result);
    EXPECT(coscatter_open(world, kept[0].round - 1, grid, COSCATTER_F64, &result) == COSCATTER_EXPIRED);
}

static void bad_arguments_on_one_rank_fail_the_round_on_all(void) {
    const coscatter_array cells = ALL(one_cell), values = ALL(one_value);
    const struct {
        coscatter_layout *layout;
        coscatter_op op;
        coscatter_array cells, values;
        coscatter_options options;
        const char *complaint;
    } mistakes[] = {
        {NULL, COSCATTER_SUM, cells, values, {0}, "`layout` is NULL"},
        {grid, COSCATTER_F64, cells, values, {0}, "not an operation"},
        {grid, COSCATTER_SUM, values, values, {0}, "must be integers"},
        {grid, COSCATTER_SUM, {NULL, 1, COSCATTER_U64}, values, {0}, "`cells` is NULL"},
        {grid, COSCATTER_SUM, cells, {one_value, 1, 0}, {0}, "not a type"},
        {grid, COSCATTER_SUM, cells, {one_value, (size_t)-1, COSCATTER_F64}, {0}, "negative"},
        {grid, COSCATTER_SUM, cells, {(char *)one_value + 1, 1, COSCATTER_F64}, {0}, "aligned"},
        {grid, COSCATTER_SUM, cells, {NULL, 0, COSCATTER_F64}, {0}, "0 values"},
        {grid, COSCATTER_SUM, {(int[]){-1}, 1, COSCATTER_I32}, values, {0}, "index -1"},
        {grid, COSCATTER_SUM, cells, values, {.deadline_s = NAN}, "seconds"},
    };
    for (size_t i = 0; i < sizeof mistakes / sizeof *mistakes; i++) {
        coscatter_status status = me.rank < me.size - 1
                                      ? scatter_one(NULL)
                                      : coscatter_scatter(world, mistakes[i].layout, mistakes[i].op, mistakes[i].cells,
                                                          mistakes[i].values, &mistakes[i].options, &result);
        EXPECT(status == COSCATTER_FAILED && !result);
        EXPECT(last_failure().fault == COSCATTER_FAULT_BAD_INPUT && last_failure().rank == me.size - 1);
        SAYS(mistakes[i].complaint);
        OK(scatter_one(NULL));
    }
    EXPECT((me.rank ? scatter_one(NULL) : coscatter_refuse(world, "no particles")) == COSCATTER_FAILED);
    SAYS("no particles");
}

static void null_and_nonsense_get_errors(void) {
    coscatter_config *config;
    coscatter_world *no_world;
    coscatter_layout *no_layout;
    coscatter_block block;
    double value;
    int32_t host;
    OK(coscatter_config_new(&config));
    OK(scatter_one(NULL));
    const coscatter_status statuses[] = {
        coscatter_last_failure(NULL),
        coscatter_config_new(NULL),
        coscatter_config_set(NULL, "COSCATTER_KEEP", "4"),
        coscatter_config_set(config, NULL, NULL),
        coscatter_config_set(config, "COSCATTER_HOST", "\xff"),
        coscatter_join(NULL, NULL),
        coscatter_join_allgather(NULL, 0, 1, NULL, NULL, &no_world),
        coscatter_join_allgather(NULL, 5, -1, NULL, NULL, &no_world),
        coscatter_info(NULL, &me),
        coscatter_info(world, NULL),
        coscatter_host_of(world, -1, &host),
        coscatter_host_name(world, me.size, NULL, 0, NULL),
        coscatter_status_json(world, NULL, 10, NULL),
        coscatter_close(NULL),
        coscatter_layout_blocks(NULL, 1, 1, &no_layout),
        coscatter_layout_ranges(NULL, 1, 1, &no_layout),
        coscatter_layout_ranges((uint64_t[]){0, 5, 4}, 2, 1, &no_layout),
        coscatter_layout_ranges(one_cell, -1, 1, &no_layout),
        coscatter_layout_block(grid, 0, NULL, NULL),
        coscatter_layout_owner(NULL, 0, &host),
        coscatter_memory_bound(world, NULL, NULL),
        coscatter_scatter(NULL, grid, COSCATTER_SUM, ALL(one_cell), ALL(one_value), NULL, NULL),
        coscatter_begin(NULL, grid, COSCATTER_SUM, ALL(one_cell), ALL(one_value), NULL, NULL),
        coscatter_ready(NULL, -1, NULL),
        coscatter_wait(NULL, 0, NULL),
        coscatter_refuse(NULL, NULL),
        coscatter_local(NULL, COSCATTER_F64, &block),
        coscatter_local(result, COSCATTER_I64, &block),
        coscatter_read(result, one_cell, 1, COSCATTER_F32, &value, 1),
        coscatter_read(result, one_cell, 1, COSCATTER_F64, &value, 0),
        coscatter_read(result, (uint64_t[]){10}, 1, COSCATTER_F64, &value, 1),
        coscatter_read(result, NULL, 1, COSCATTER_F64, NULL, 1),
        coscatter_stat(result, "speed", &value),
        coscatter_stats_json(NULL, NULL, 0, NULL),
        coscatter_outcome(world, 1, -1, NULL),
        coscatter_last_committed(world, NULL),
        coscatter_kept(world, NULL, 1, NULL),
        coscatter_open(world, 1, grid, COSCATTER_F64, NULL),
    };
    for (size_t i = 0; i < sizeof statuses / sizeof *statuses; i++) EXPECT(statuses[i] == COSCATTER_USAGE);
    EXPECT(coscatter_config_set(config, "COSCATTER_KEPE", "4") == COSCATTER_BAD_SETTING);
    SAYS("COSCATTER_KEEP");
    coscatter_config_free(NULL), coscatter_world_free(NULL), coscatter_layout_free(NULL), coscatter_result_free(NULL);
    expect_the_one_cell(result);
}

static void statistics_count_the_writes(void) {
    double writes, seconds;
    char json[4096], cut[5];
    size_t length;
    uint64_t bound;
    OK(scatter_one(NULL));
    OK(coscatter_stat(result, "writes", &writes));
    OK(coscatter_stat(result, "committing", &seconds));
    EXPECT(writes == 1 && seconds >= 0);
    OK(coscatter_stats_json(result, json, sizeof json, NULL));
    OK(coscatter_stats_json(result, cut, sizeof cut, &length));
    EXPECT(strstr(json, "\"writes\":1,") && length == strlen(json) && strlen(cut) == 4);
    OK(coscatter_status_json(world, json, sizeof json, NULL));
    EXPECT(strstr(json, "\"unreachable\":[]"));
    OK(coscatter_memory_bound(world, grid, &bound));
    EXPECT(bound >= 256 << 20);
}

/* All ranks crowd the first block. test_statistics.py holds what this prints against what must be. */
static void print_statistics(void) {
    enum { WRITES = 50000 };
    static uint32_t cells[WRITES];
    static double values[WRITES];
    static char json[1 << 16];
    char host[64];
    double sent, waiting;
    coscatter_layout *wide;
    for (int i = 0; i < WRITES; i++) cells[i] = i, values[i] = 1.0 / (i + 1);
    OK(coscatter_layout_blocks(world, WRITES * me.size, 1, &wide));
    if (me.rank == 1) sleep(1);
    OK(coscatter_scatter(world, wide, COSCATTER_SUM, ALL(cells), ALL(values), NULL, &result));
    OK(coscatter_host_name(world, me.rank, host, sizeof host, NULL));
    OK(coscatter_stat(result, "bytes_sent", &sent));
    OK(coscatter_stat(result, "waiting", &waiting));
    OK(coscatter_stats_json(result, json, sizeof json, NULL));
    printf("stats %d %s %.0f %f %s\n", me.rank, host, sent, waiting, json);
}

static void no_signal_handler_or_mask_changes(void) {
    OK(scatter_one(NULL));
    sigset_t blocked;
    sigprocmask(SIG_BLOCK, NULL, &blocked);
    for (int number = 1; number < 32; number++) {
        struct sigaction action;
        sigaction(number, NULL, &action);
        EXPECT(action.sa_handler == SIG_DFL || (action.sa_handler == SIG_IGN && number != SIGPIPE));
        EXPECT(!sigismember(&blocked, number));
    }
}

static void a_forked_child_is_refused(void) {
    double value;
    OK(scatter_one(NULL));
    coscatter_result *before = result;
    pid_t child = fork();
    if (child == 0) {
        EXPECT(scatter_one(NULL) == COSCATTER_USAGE);
        SAYS("fork");
        EXPECT(coscatter_read(before, one_cell, 1, COSCATTER_F64, &value, 1) == COSCATTER_USAGE);
        EXPECT(coscatter_close(world) == COSCATTER_USAGE);
        coscatter_result_free(before);
        coscatter_world_free(world);
        exit(0);
    }
    int status;
    EXPECT(waitpid(child, &status, 0) == child && status == 0);
    expect_the_one_cell(before);
    OK(scatter_one(NULL));
}

static void doubt_ends(void) {
    /* Rank 0's deadline passes for certain, because the others call only once they see its file. */
    char file[64];
    snprintf(file, sizeof file, "in-doubt-%d", (int)getppid());
    coscatter_status outcome;
    if (me.rank == 0) {
        EXPECT(scatter_one(&(coscatter_options){.deadline_s = 0.2}) == COSCATTER_IN_DOUBT);
        fclose(fopen(file, "w"));
        outcome = coscatter_outcome(world, last_failure().round, 0, &(coscatter_commit){0});
    } else {
        while (access(file, F_OK)) usleep(10000);
        outcome = scatter_one(NULL);
    }
    EXPECT(outcome == COSCATTER_OK || last_failure().fault == COSCATTER_FAULT_GAVE_UP);
    double committed = sum_over(world, outcome == COSCATTER_OK);
    EXPECT(committed == 0 || committed == me.size);
}

static void the_outcome_of_a_close_is_no_commit(void) {
    coscatter_commit commit;
    OK(scatter_one(&(coscatter_options){.tag = 7}));
    OK(coscatter_close(world));
    OK(coscatter_last_committed(world, &commit));
    EXPECT(commit.round == 1 && commit.tag == 7);
    OK(coscatter_outcome(world, 2, 0, &commit));
    EXPECT(commit.round == 0 && commit.tag == 0 && commit.cells == 0);
    EXPECT(coscatter_outcome(world, 3, 0, &commit) != COSCATTER_OK);
}

static void what_committed_before_the_kill_can_be_opened(void) {
    coscatter_commit last;
    OK(coscatter_last_committed(world, &last));
    EXPECT(me.restarted && last.tag == 7);
    OK(coscatter_open(world, last.round, grid, last.type, &result));
    expect_the_one_cell(result);
}

static void a_killed_rank_resumes(void) {
    if (me.restarted) {
        EXPECT(me.rank == 1);
        what_committed_before_the_kill_can_be_opened();
    } else {
        OK(scatter_one(&(coscatter_options){.tag = 7}));
        if (me.rank == 1) raise(SIGKILL);
    }
    bool heard_of_restart = me.restarted;
    while (scatter_one(&(coscatter_options){.tag = 8}) != COSCATTER_OK) {
        coscatter_failure failure = last_failure();
        heard_of_restart |= failure.fault == COSCATTER_FAULT_RESTARTED;
        EXPECT(failure.fault == COSCATTER_FAULT_RESTARTED || failure.fault == COSCATTER_FAULT_UNREACHABLE);
        EXPECT(failure.rank == 1);
    }
    EXPECT(heard_of_restart);
    expect_the_one_cell(result);
}

int main(int argc, char **argv) {
    EXPECT(argc == 2);
    signal(SIGPIPE, SIG_DFL); /* As in most C programs: a write to a dead peer must not end this one. */
    OK(coscatter_join(NULL, &world));
    OK(coscatter_info(world, &me));
    OK(coscatter_layout_blocks(world, 10, 1, &grid));
    CASE(every_operation_type_and_index_gives_the_right_cells)
    CASE(ranges_components_fill_tag_and_first_index_hold)
    CASE(touched_cells_are_walked_and_merged)
    CASE(a_huge_array_has_no_dense_block)
    CASE(open_rounds_commit_in_order_and_old_ones_expire)
    CASE(a_begin_with_bad_arguments_is_an_open_round_that_cancels_the_next)
    CASE(bad_arguments_on_one_rank_fail_the_round_on_all)
    CASE(null_and_nonsense_get_errors)
    CASE(statistics_count_the_writes)
    CASE(print_statistics)
    CASE(no_signal_handler_or_mask_changes)
    CASE(a_forked_child_is_refused)
    CASE(doubt_ends)
    CASE(the_outcome_of_a_close_is_no_commit)
    CASE(what_committed_before_the_kill_can_be_opened)
    CASE(a_killed_rank_resumes)
    OK(coscatter_close(world));
    coscatter_world_free(world);
}
