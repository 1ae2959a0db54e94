/* coscatter: combining scatters into a distributed array.
 *
 *     coscatter_join(NULL, &world);                  // or coscatter_join_mpi, from coscatter_mpi.h
 *     coscatter_layout_blocks(world, 2000000000, 1, &grid);
 *     coscatter_scatter(world, grid, COSCATTER_SUM, coscatter_array_of(cells, n),
 *                       coscatter_array_of(masses, n), NULL, &mass);
 *     coscatter_local(mass, COSCATTER_F64, &block);  // block.values is this rank's part
 *     coscatter_close(world);
 *
 * These rules hold for every call:
 *
 * - It returns COSCATTER_OK or another status, which coscatter_last_error explains. It never ends the
 *   program. After an error, a handle that it should have made is NULL.
 * - A null pointer is an error, unless its description says otherwise. Other pointers must be valid.
 * - A collective call is made by every rank, in the same order. Bad arguments on one rank fail it on all.
 * - A handle is released by its coscatter_*_free, which takes NULL and is never collective.
 *   Handles may be released in any order, and used from any thread.
 * - It is no cancellation point, nor are its callbacks: a pthread_cancel takes effect after it.
 * - Ranks and cells count from 0.
 */

#ifndef COSCATTER_H
#define COSCATTER_H

/* Generated from bindings/c/src. Edit that, then: UPDATE_HEADER=1 cargo test -p coscatter-c */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// A scatter whose writes are being added, by any number of threads at once. When all adds have returned, it is released
// by coscatter_accumulate_finish or coscatter_accumulate_refuse, and in no other way.
typedef struct coscatter_accumulation coscatter_accumulation;

// Takes the writes of a callback. It is valid until that call of the callback returns, for one thread at a time.
typedef struct coscatter_chunk coscatter_chunk;

// The settings with which a rank joins.
typedef struct coscatter_config coscatter_config;

// The ghost cells of a grid, or the nodes that ranks share. It is the caller's memory, outside the budget.
typedef struct coscatter_halo coscatter_halo;

// How a distributed array is cut into blocks, one for each rank, in rank order.
typedef struct coscatter_layout coscatter_layout;

// One rank's indices, prepared for any number of rounds of any operation and type.
typedef struct coscatter_pattern coscatter_pattern;

// An open round of a halo. It is released by coscatter_halo_wait, and in no other way.
typedef struct coscatter_pending_halo coscatter_pending_halo;

// An open round. It is released by coscatter_wait, and in no other way.
typedef struct coscatter_pending coscatter_pending;

// What holds the memory of some coscatter_records.
typedef struct coscatter_records_owner coscatter_records_owner;

// The result of a committed round.
typedef struct coscatter_result coscatter_result;

// An open step. It is released by coscatter_step_commit or coscatter_step_abandon, and in no other way.
typedef struct coscatter_step coscatter_step;

// The ranks of a job, as one of them sees it.
typedef struct coscatter_world coscatter_world;

// How a call ended: COSCATTER_OK, which is 0, or an error.
typedef int32_t coscatter_status;

// How values aimed at one cell are merged: COSCATTER_SUM, _MAX, _MIN, _OR, _AND, _XOR, _MINLOC or _MAXLOC.
typedef int32_t coscatter_op;

// The type of values or indices: COSCATTER_F32, _F64, _I32, _I64, _U32 or _U64.
// Values may also be complex, for a sum, or located, for COSCATTER_MINLOC and _MAXLOC. Counts and components are then
// of such items, but coscatter_memory_bound and the limit on components count each as two.
typedef int32_t coscatter_type;

// What else a round can be told. All zeros, or NULL in place of the whole, gives the defaults.
typedef struct coscatter_options {
    // A name of the caller's for the round, such as its step and field. The same on all ranks.
    uint64_t tag;
    // The index that means cell 0: 1 for indices that count from 1. The result counts in the same way.
    uint64_t first_index;
    // One value, of the values' type, for untouched cells. NULL: the operation's identity.
    const void *fill;
    // Seconds of waiting after which the call returns COSCATTER_IN_DOUBT. 0: the setting COSCATTER_DEADLINE.
    double deadline_s;
    // An array of the values' type that takes this rank's whole block of a scatter, laid out as by coscatter_local.
    // It is written only by a call or a coscatter_wait that returns COSCATTER_OK, and may overlap the input.
    // Until that wait, another round that is begun with it as an input fails as bad input.
    // The result has values of its own, which later changes of the array leave alone. NULL: none.
    void *out;
    // The number of its items. Any but the block's fails the round as bad input.
    size_t out_count;
    // True for a scatter whose result the job does not keep. It commits or fails everywhere, but has no copy, is on no
    // disk and expires nothing. coscatter_read refuses it, and no restart finds it. The same on all ranks.
    bool unstored;
    // The `block` of a gather has so many layers of ghosts on both sides of each axis. The gather copies its inside.
    int32_t ghosts[3];
    // True to leave out an index beyond the array, such as -1, with its values. A gather leaves that part of its output as
    // it is. For patterns, see coscatter_pattern_new_skipping. Ranks may differ.
    bool skip_outside;
    // True if the array of `values` has only one item, or those of one cell, which serve all writes. Ranks may differ.
    bool single_value;
} coscatter_options;

// Indices or values of the caller's. coscatter_array_of(pointer, count) makes one.
typedef struct coscatter_array {
    // The first item. It may be NULL if there are none.
    const void *data;
    // The number of items.
    size_t count;
    // Their type. Indices may have any of the integer types.
    coscatter_type type;
} coscatter_array;

// A committed round.
typedef struct coscatter_commit {
    // Its number. Rounds count from 1.
    uint64_t round;
    // The caller's tag.
    uint64_t tag;
    // The number of cells in its layout.
    uint64_t cells;
    // The number of values in a cell.
    uint32_t components;
    // Its operation.
    coscatter_op op;
    // The type of its values. A complex sum shows as one of floats, with twice the components.
    coscatter_type type;
} coscatter_commit;

// A checkpoint that has committed. Its items count from 0, in the order of the ranks that gave them.
typedef struct coscatter_saved {
    // The round in which it was taken, or 0 if there is no checkpoint.
    uint64_t round;
    // The caller's tag.
    uint64_t tag;
    // How many items all ranks gave together.
    uint64_t items;
    // The first item that this rank gave.
    uint64_t first;
    // How many it gave.
    size_t count;
    // The size of one item.
    size_t item_bytes;
    // How many ranks took it.
    int32_t ranks;
    // How many scatters it names.
    int32_t round_count;
    // Those, in the caller's order. coscatter_open takes them until the next checkpoint.
    struct coscatter_commit rounds[64];
} coscatter_saved;

// Why a round failed: one of COSCATTER_FAULT_*.
typedef int32_t coscatter_fault;

// An error, in a form that a program can act on.
typedef struct coscatter_failure {
    // The round that it concerns, or 0. For COSCATTER_CANCELLED, the round that failed.
    uint64_t round;
    // What the call returned.
    coscatter_status status;
    // For COSCATTER_FAILED, COSCATTER_CANCELLED and COSCATTER_STEP_FAILED, why.
    coscatter_fault fault;
    // The first rank to blame or waited for, or -1.
    int32_t rank;
} coscatter_failure;

// How the cells of a box follow each other in memory: COSCATTER_ORDER_C or _FORTRAN.
typedef int32_t coscatter_order;

// What all ranks say alike about a grid. With its layout, every call takes `dimensions` indices for each cell, next
// to each other. Here and in boxes, the entries beyond the grid's dimensions are not read.
typedef struct coscatter_grid {
    // 1, 2 or 3.
    int32_t dimensions;
    // The number of cells along each axis.
    int64_t shape[3];
    // How a block holds its box. A cell's components are innermost in either order.
    coscatter_order order;
    // The number of values in a cell. 0 means 1.
    uint32_t components;
    // Whether indices wrap around along each axis, by any number of periods.
    bool periodic[3];
} coscatter_grid;

// The cells from `start` to just before `end` along each axis, counted from 0. It may be empty.
typedef struct coscatter_box {
    // The first cell.
    int64_t start[3];
    // The cell after the last.
    int64_t end[3];
} coscatter_box;

// A rank's box, and how its block holds that: see coscatter_position. A linear layout has one dimension.
typedef struct coscatter_view {
    // The number of indices that name a cell.
    int32_t dimensions;
    // The layout's order.
    coscatter_order order;
    // The first cell along each axis. Beyond the dimensions it is 0.
    int64_t start[3];
    // The cell after the last. Beyond the dimensions it is 1, so three loops suit any grid.
    int64_t end[3];
    // How many values apart two neighbours are along each axis.
    int64_t strides[3];
} coscatter_view;

// An array that a halo reads and writes in place. coscatter_field_of(pointer, count) makes a dense one.
typedef struct coscatter_field {
    // The first item, which is a ghost if there are any.
    void *data;
    // The type of the items. All fields of one operation have the same.
    coscatter_type type;
    // The number of axes: those of the grid, or one for shared nodes, and then perhaps one for the components.
    // A field with one axis may also hold all its values in the layout's order, with the components innermost.
    int32_t dimensions;
    // The number of items along each axis, with the ghosts.
    size_t shape[4];
    // How many bytes apart two neighbours are along each axis.
    ptrdiff_t strides[4];
} coscatter_field;

// Gives every rank the `bytes` bytes at `mine` of each rank, in rank order, in `all`.
// `bytes` is a multiple of 4. Returns 0 if it worked.
typedef int (*coscatter_allgather)(void *context, const void *mine, void *all, size_t bytes);

// Gives `out` the writes of the items from `start` up to but not including `end`. Anything but 0 fails the round.
typedef int (*coscatter_callback)(void *context, size_t start, size_t end, struct coscatter_chunk *out);

// The records that a call has brought. They are yours to read and change, until coscatter_records_free.
typedef struct coscatter_records {
    // Those of rank 0 come first, and each rank's are in the order that it gave. They are aligned to 16 bytes.
    void *items;
    // How many there are.
    size_t count;
    // How many came from each rank.
    const uint64_t *counts;
    // The library's.
    struct coscatter_records_owner *owner;
} coscatter_records;

// This rank's part of a result.
typedef struct coscatter_block {
    // The values, a cell's components next to each other. Read-only, and valid until the result is released.
    const void *values;
    // The number of values: (end - start) * components.
    size_t count;
    // The first cell, counted from `first_index`. For the box of a grid, see coscatter_local_view.
    uint64_t start;
    // The cell after the last.
    uint64_t end;
    // The round that made it.
    uint64_t round;
    // That round's tag.
    uint64_t tag;
    // The number of values in a cell.
    uint32_t components;
    // The index that means cell 0, as this rank gave it to that round. coscatter_read counts from it too.
    uint64_t first_index;
} coscatter_block;

// A rank's place in its world.
typedef struct coscatter_world_info {
    // This rank.
    int32_t rank;
    // The number of ranks.
    int32_t size;
    // The number of hosts.
    int32_t hosts;
    // Whether the job has a history from before this process. See coscatter_last_committed.
    bool restarted;
} coscatter_world_info;

// For floats the exact sum, rounded once. Integers wrap.
#define COSCATTER_SUM 101

// The greatest value. Any NaN makes the cell NaN.
#define COSCATTER_MAX 102

// The least value. Any NaN makes the cell NaN.
#define COSCATTER_MIN 103

// Bitwise or, on integers only.
#define COSCATTER_OR 104

// Bitwise and, on integers only.
#define COSCATTER_AND 105

// Bitwise exclusive or, on integers only.
#define COSCATTER_XOR 106

// The least value with its payload, as MPI_MINLOC, on located values only. Among equals the least payload wins.
#define COSCATTER_MINLOC 107

// The greatest value with its payload, as MPI_MAXLOC, on located values only. Among equals the least payload wins.
#define COSCATTER_MAXLOC 108

// Only for a halo: its ghosts get the bits of their cells, as in coscatter_halo_fill.
#define COSCATTER_FILL 110

// float
#define COSCATTER_F32 201

// double
#define COSCATTER_F64 202

// int32_t
#define COSCATTER_I32 203

// int64_t
#define COSCATTER_I64 204

// uint32_t
#define COSCATTER_U32 205

// uint64_t
#define COSCATTER_U64 206

// float _Complex. A fill must have equal parts.
#define COSCATTER_F32_COMPLEX 211

// double _Complex. A fill must have equal parts.
#define COSCATTER_F64_COMPLEX 212

// coscatter_located_f32
#define COSCATTER_F32_LOCATED 221

// coscatter_located_f64
#define COSCATTER_F64_LOCATED 222

// coscatter_located_i32
#define COSCATTER_I32_LOCATED 223

// coscatter_located_i64
#define COSCATTER_I64_LOCATED 224

// coscatter_located_u32
#define COSCATTER_U32_LOCATED 225

// coscatter_located_u64
#define COSCATTER_U64_LOCATED 226

// It worked.
#define COSCATTER_OK 0

// The round failed on every rank. The world is still usable.
#define COSCATTER_FAILED 1

// The call was begun behind a round that failed, and never became a round.
#define COSCATTER_CANCELLED 2

// The deadline passed, and the round may yet commit or fail. Ask coscatter_outcome.
#define COSCATTER_IN_DOUBT 3

// The round is older than those kept.
#define COSCATTER_EXPIRED 4

// A block no longer exists anywhere.
#define COSCATTER_LOST 5

// A block and its copy are out of reach for now.
#define COSCATTER_UNAVAILABLE 6

// A mistake that concerns this rank alone, and made no round.
#define COSCATTER_USAGE 7

// A setting is unknown or wrong.
#define COSCATTER_BAD_SETTING 8

// Some ranks did not join in time.
#define COSCATTER_JOIN_TIMEOUT 9

// The system refused a socket, a file or a thread.
#define COSCATTER_IO 10

// This rank cannot go on, and should exit.
#define COSCATTER_STOPPED 11

// A bug in coscatter. Please report it.
#define COSCATTER_INTERNAL 12

// A block is too large to be one dense array. Its result is still usable.
#define COSCATTER_NO_MEMORY 13

// The step failed on every rank, and may have changed its fields. The world is still usable.
#define COSCATTER_STEP_FAILED 14

// The error is not that of a failed round.
#define COSCATTER_FAULT_NONE 0

// A rank gave bad input. The same call would fail again.
#define COSCATTER_FAULT_BAD_INPUT 301

// A rank's call differs from the others'. The same call would fail again.
#define COSCATTER_FAULT_MISMATCH 302

// A rank died or is silent. Retry.
#define COSCATTER_FAULT_UNREACHABLE 303

// A rank was restarted. Go back to what committed last.
#define COSCATTER_FAULT_RESTARTED 304

// A rank was restarted in bare mode, and earlier rounds are forgotten.
#define COSCATTER_FAULT_HISTORY_LOST 305

// A rank's deadline passed. Retry.
#define COSCATTER_FAULT_GAVE_UP 306

// A rank could not write to its store.
#define COSCATTER_FAULT_DISK 307

// A rank lacks memory or address space, for its block or for the round's work.
#define COSCATTER_FAULT_OUT_OF_MEMORY 308

// Something else, which the message tells.
#define COSCATTER_FAULT_OTHER 309

// It failed too long ago for the reason to be kept. Retry.
#define COSCATTER_FAULT_FORGOTTEN 310

// The last index varies fastest.
#define COSCATTER_ORDER_C 501

// The first index varies fastest, as in PETSc's DMDA.
#define COSCATTER_ORDER_FORTRAN 502



#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Collective: opens a scatter that takes its writes, with values of `type`, in any number of parts, each of them once.
// They are one round, with the bits and the memory bound of one scatter. Ranks may add unequally often, or never.
// Until it is finished, any other collective call of this rank gives COSCATTER_USAGE.
coscatter_status coscatter_accumulate(const struct coscatter_world *world,
                                      const struct coscatter_layout *layout,
                                      coscatter_op op,
                                      coscatter_type type,
                                      const struct coscatter_options *options,
                                      struct coscatter_accumulation **writes);

// Adds some writes, from arrays like those of coscatter_scatter, which are not needed afterwards.
// Once the budget is full it waits for the round, and so
// for the other ranks to add or to finish. Bad arguments fail the round. After an error, any later call gives the same.
coscatter_status coscatter_accumulate_add(const struct coscatter_accumulation *writes,
                                          struct coscatter_array cells,
                                          struct coscatter_array values);

// Commits all that has been added, releases the accumulation and sets `*writes` to NULL.
// The deadline of its options counts anew in this and in each coscatter_accumulate_add.
coscatter_status coscatter_accumulate_finish(struct coscatter_accumulation **writes,
                                             struct coscatter_result **result);

// In the place of coscatter_accumulate_finish: fails the round everywhere as bad input, saying `why`.
coscatter_status coscatter_accumulate_refuse(struct coscatter_accumulation **writes, const char *why);

// Collective: merges the `values` of all ranks, item by item, and puts the result in every rank's `out`, which may be the
// same array. That is written only if it returns COSCATTER_OK. A float sum is exact. Of `options` it takes the tag and the deadline.
// It stores nothing. A few values take one round, and many take two, but in a step none of their own. The round that is in doubt has the outcome of the whole call.
// If that has committed, the other ranks have gone on, and this one has no values: do not call again alone.
coscatter_status coscatter_allreduce(const struct coscatter_world *world,
                                     coscatter_op op,
                                     struct coscatter_array values,
                                     void *out,
                                     const struct coscatter_options *options);

// Collective: coscatter_allreduce of an array whose `shape` has so many `dimensions`, the slowest first.
// Ranks that differ in it are a mismatch.
coscatter_status coscatter_allreduce_shaped(const struct coscatter_world *world,
                                            coscatter_op op,
                                            struct coscatter_array values,
                                            const size_t *shape,
                                            size_t dimensions,
                                            void *out,
                                            const struct coscatter_options *options);

// Collective: commits this rank's `count` `items`, on its disk and its partner's, together with the scatters whose
// numbers are in `rounds`. Each must be kept, or be named by the last checkpoint. They and the items last until the
// next checkpoint has committed. Ranks may differ in `count`, and must agree on `item_bytes`, `rounds` and the tag.
// Of `options`, only the tag and the deadline count. No other thread may change the items meanwhile.
coscatter_status coscatter_checkpoint(const struct coscatter_world *world,
                                      const uint64_t *rounds,
                                      size_t round_count,
                                      const void *items,
                                      size_t count,
                                      size_t item_bytes,
                                      const struct coscatter_options *options);

// Gives the last checkpoint. If there is none, all of `saved` is 0. Not collective.
// After COSCATTER_FAULT_RESTARTED it is the same checkpoint on all ranks.
coscatter_status coscatter_last_checkpoint(const struct coscatter_world *world,
                                           struct coscatter_saved *saved);

// Collective: says whether the job wants a checkpoint now, because a host is to be drained. It is a short round, and
// gives all ranks the same answer.
coscatter_status coscatter_wants_checkpoint(const struct coscatter_world *world,
                                            bool *wanted);

// Gives the `first` item that `rank` gave to the checkpoint of `round`, and their `count`. Not collective.
coscatter_status coscatter_items_of(const struct coscatter_world *world,
                                    uint64_t round,
                                    int32_t rank,
                                    uint64_t *first,
                                    size_t *count);

// Fills `items` with `count` items of the checkpoint of `round`, from `first` on, whichever ranks gave them.
// `item_bytes` must be the checkpoint's. Not collective. It gives COSCATTER_EXPIRED once the next checkpoint has
// committed. After an error `items` may hold anything.
coscatter_status coscatter_restore(const struct coscatter_world *world,
                                   uint64_t round,
                                   uint64_t first,
                                   void *items,
                                   size_t count,
                                   size_t item_bytes);

// This thread's last error in words: what happened, where, and what to do.
// Never NULL. The text is valid until this thread's next error.
const char *coscatter_last_error(void);

// This thread's last error in numbers.
coscatter_status coscatter_last_failure(struct coscatter_failure *failure);

// Collective: fills `values` with the `cells` that this rank names, from the array of which each rank gives its
// `block`. `values` has room for exactly `count` items of the block's type: all components of each index in turn.
// It must not overlap the other arrays, and after an error it may hold anything; but it is whole if a round in doubt
// turns out to have committed. The `fill` and `out` of `options` are ignored.
// The round commits on all ranks or fails on all, and stores nothing. No other thread may use `values` meanwhile,
// or change the other arrays.
coscatter_status coscatter_gather(const struct coscatter_world *world,
                                  const struct coscatter_layout *layout,
                                  struct coscatter_array block,
                                  struct coscatter_array cells,
                                  void *values,
                                  size_t count,
                                  const struct coscatter_options *options);

// Collective: makes the layout of a grid in which this rank owns the box `mine`. Any boxes will do that have each
// cell once. If they overlap, leave a gap or stick out, it fails on all ranks as bad input, and names those at fault.
// A rank that is restarted alone cannot call it, since the others don't: use one of the next two.
coscatter_status coscatter_layout_grid(const struct coscatter_world *world,
                                       const struct coscatter_grid *grid,
                                       const struct coscatter_box *mine,
                                       struct coscatter_layout **layout);

// Collective: like coscatter_layout_grid, with `count` boxes, or none. A block holds them one after another, and a
// coscatter_view is that of the first. With `gaps`, a cell may be in no box, and then counts as beyond the array.
coscatter_status coscatter_layout_grid_boxes(const struct coscatter_world *world,
                                             const struct coscatter_grid *grid,
                                             const struct coscatter_box *mine,
                                             size_t count,
                                             bool gaps,
                                             struct coscatter_layout **layout);

// Makes the layout of a grid from the boxes of all ranks. Not collective.
coscatter_status coscatter_layout_boxes(const struct coscatter_grid *grid,
                                        const struct coscatter_box *boxes,
                                        int32_t ranks,
                                        struct coscatter_layout **layout);

// Like coscatter_layout_boxes, but rank r owns the next counts[r] boxes: see coscatter_layout_grid_boxes.
// If `counts` is NULL, each has one.
coscatter_status coscatter_layout_counted_boxes(const struct coscatter_grid *grid,
                                                const struct coscatter_box *boxes,
                                                const int32_t *counts,
                                                int32_t ranks,
                                                bool gaps,
                                                struct coscatter_layout **layout);

// Makes the layout of a grid that is cut evenly into parts[d] parts along each axis d. The first parts take what is
// left over, and the ranks follow each other in the grid's order: as in a DMDA in Fortran order, and as in
// MPI_Cart_create in C order. Not collective.
coscatter_status coscatter_layout_even_grid(const struct coscatter_grid *grid,
                                            const int32_t *parts,
                                            struct coscatter_layout **layout);

// Gives a rank's box, counted from 0.
coscatter_status coscatter_layout_view(const struct coscatter_layout *layout,
                                       int32_t rank,
                                       struct coscatter_view *view);

// Gives the box that coscatter_local holds, counted as in the scatter.
coscatter_status coscatter_local_view(const struct coscatter_result *result, struct coscatter_view *view);

// For Fortran, which judges shapes: the view of `result`, or if that is NULL of `rank` in `layout`.
// A block of several boxes is a table of components by cells.
coscatter_status coscatter_block_shape(const struct coscatter_layout *layout,
                                       int32_t rank,
                                       const struct coscatter_result *result,
                                       struct coscatter_view *view);

// Gives the bounds of coscatter_local as a Fortran array of `dimensions` dimensions, the fastest first: the components,
// which may be left out if there is one, and then the box. `lower` and `upper` have room for so many, and are inclusive.
coscatter_status coscatter_local_bounds(const struct coscatter_result *result,
                                        size_t dimensions,
                                        int64_t *lower,
                                        int64_t *upper);

// Makes the halo of arrays that hold this rank's box, and ghosts[d] layers on both sides of each axis d. Edges and
// corners count. A ghost beyond the grid stays as it is, unless periodic[d]. If `periodic` is NULL, it is the layout's.
// Not collective.
coscatter_status coscatter_halo_new(const struct coscatter_world *world,
                                    const struct coscatter_layout *layout,
                                    const int32_t *ghosts,
                                    const bool *periodic,
                                    struct coscatter_halo **halo);

// Collective: makes the halo of arrays with an item, or a row of them, for each of the integer `ids`. Equal ids, here
// or on other ranks, name the same node. It is three rounds. After COSCATTER_IN_DOUBT, call it again at once.
// A rank that is restarted alone cannot call it, since the others don't.
coscatter_status coscatter_shared_new(const struct coscatter_world *world,
                                      struct coscatter_array ids,
                                      struct coscatter_halo **halo);

// Collective: merges each ghost of `count` fields into the cell that it stands for, or gives each copy of a shared node
// the total of all. A cell's own value is one of the terms, and a float sum is exact. It is one round, or a part of
// the open step, and stores nothing. The fields change only if it returns COSCATTER_OK. Of `options` it takes the tag and the deadline.
coscatter_status coscatter_halo_combine(const struct coscatter_halo *halo,
                                        coscatter_op op,
                                        const struct coscatter_field *fields,
                                        size_t count,
                                        const struct coscatter_options *options);

// Collective: like coscatter_halo_combine, but copies into each ghost the bits of the cell that it stands for.
coscatter_status coscatter_halo_fill(const struct coscatter_halo *halo,
                                     const struct coscatter_field *fields,
                                     size_t count,
                                     const struct coscatter_options *options);

// Collective: like coscatter_halo_combine, but each field has an operation of its own, which may be COSCATTER_FILL.
// There is one message for each neighbour. `op_count` is `count`, or 1. Fields of different operations must not share memory.
coscatter_status coscatter_halo_combine_each(const struct coscatter_halo *halo,
                                             const coscatter_op *ops,
                                             size_t op_count,
                                             const struct coscatter_field *fields,
                                             size_t count,
                                             const struct coscatter_options *options);

// Collective: begins a coscatter_halo_combine, and returns at once. It copies the values that leave, and the wait
// merges them with those that the fields hold by then. So the caller may work on every cell meanwhile, but for nodes
// that other ranks hold too. Any number may be open at once. Bad arguments open a round too, as in coscatter_begin,
// but they fail a step at once.
coscatter_status coscatter_halo_begin(const struct coscatter_halo *halo,
                                      coscatter_op op,
                                      const struct coscatter_field *fields,
                                      size_t count,
                                      const struct coscatter_options *options,
                                      struct coscatter_pending_halo **pending);

// Collective: like coscatter_halo_begin, for a coscatter_halo_fill.
coscatter_status coscatter_halo_begin_fill(const struct coscatter_halo *halo,
                                           const struct coscatter_field *fields,
                                           size_t count,
                                           const struct coscatter_options *options,
                                           struct coscatter_pending_halo **pending);

// Collective: like coscatter_halo_begin, for a coscatter_halo_combine_each.
coscatter_status coscatter_halo_begin_each(const struct coscatter_halo *halo,
                                           const coscatter_op *ops,
                                           size_t op_count,
                                           const struct coscatter_field *fields,
                                           size_t count,
                                           const struct coscatter_options *options,
                                           struct coscatter_pending_halo **pending);

// Waits at most `patience_s` seconds, and says whether coscatter_halo_wait would now return at once.
coscatter_status coscatter_halo_ready(const struct coscatter_pending_halo *pending,
                                      double patience_s,
                                      bool *ready);

// Waits for an open round of a halo, and changes the `fields` if it committed. It releases the round and sets `*pending`
// to NULL, unless the arguments are bad. `deadline_s`, unless it is 0, replaces that of the round's options.
coscatter_status coscatter_halo_wait(struct coscatter_pending_halo **pending,
                                     const struct coscatter_field *fields,
                                     size_t count,
                                     double deadline_s);

// Waits again for the oldest round of a halo that gave COSCATTER_IN_DOUBT, and changes the `fields` if it committed.
// Call it before any other collective call. If it gives the round's failure, the next call is the retry.
coscatter_status coscatter_halo_resume(const struct coscatter_halo *halo,
                                       const struct coscatter_field *fields,
                                       size_t count,
                                       double deadline_s);

// Releases a halo. Its open rounds are not affected.
void coscatter_halo_free(struct coscatter_halo *halo);

// Waits for a round's outcome, and returns COSCATTER_OK if it committed. This ends a doubt: the round is in
// coscatter_last_failure. `deadline_s` is as in coscatter_options. Not collective.
// For a gather, a checkpoint or a close that went through, `commit->round` is 0: it commits no array.
coscatter_status coscatter_outcome(const struct coscatter_world *world,
                                   uint64_t round,
                                   double deadline_s,
                                   struct coscatter_commit *commit);

// Gives the round that committed last. If none has, `commit->round` is 0.
coscatter_status coscatter_last_committed(const struct coscatter_world *world,
                                          struct coscatter_commit *commit);

// Gives the committed rounds that can still be opened, oldest first. `count` gets their number,
// which is at most the setting COSCATTER_KEEP, and `commits` the first `capacity` of them.
coscatter_status coscatter_kept(const struct coscatter_world *world,
                                struct coscatter_commit *commits,
                                size_t capacity,
                                size_t *count);

// Opens the result of a round that is kept, or that the last checkpoint names. It had this layout and type. Not collective.
coscatter_status coscatter_open(const struct coscatter_world *world,
                                uint64_t round,
                                const struct coscatter_layout *layout,
                                coscatter_type type,
                                struct coscatter_result **result);

// coscatter_open for Fortran. A round that the first release stored has no `first_index`, and counts from this one.
coscatter_status coscatter_open_counting(const struct coscatter_world *world,
                                         uint64_t round,
                                         const struct coscatter_layout *layout,
                                         coscatter_type type,
                                         uint64_t first_index,
                                         struct coscatter_result **result);

// Makes settings from the environment's COSCATTER_* variables and those of the launcher.
coscatter_status coscatter_config_new(struct coscatter_config **config);

// Sets one setting by its variable's name, as in ("COSCATTER_DURABILITY", "bare").
coscatter_status coscatter_config_set(struct coscatter_config *config, const char *name, const char *value);

// Releases settings. A world does not need them once it is joined.
void coscatter_config_free(struct coscatter_config *config);

// Collective: joins the ranks that the launcher started. With no launcher, it is a world of one.
// `config` may be NULL, for the settings in the environment.
coscatter_status coscatter_join(const struct coscatter_config *config, struct coscatter_world **world);

// Collective: joins ranks that can already talk, with no seeds or key to set. coscatter_join_mpi is built
// on this. `allgather` is called with `context`, during this call and on this thread only,
// in the default floating-point mode.
// `config` may be NULL, for the settings in the environment.
coscatter_status coscatter_join_allgather(const struct coscatter_config *config,
                                          int32_t rank,
                                          int32_t size,
                                          coscatter_allgather allgather,
                                          void *context,
                                          struct coscatter_world **world);

// For a process whose MPI_COMM_WORLD has one rank: fails if a launcher has started several, each of which would
// sum alone. coscatter_join_mpi calls this. `config` may be NULL, for the settings in the environment.
coscatter_status coscatter_check_mpi_singleton(const struct coscatter_config *config);

// Makes blocks of ceil(cells / ranks) cells; the last may be shorter or empty.
// A cell holds `components` values under its one index, usually 1. Not collective.
coscatter_status coscatter_layout_blocks(const struct coscatter_world *world,
                                         uint64_t cells,
                                         uint32_t components,
                                         struct coscatter_layout **layout);

// Makes blocks from `ranks + 1` bounds, which start at 0 and never fall: rank r owns the cells from
// bounds[r] to just before bounds[r + 1]. PETSc's VecGetOwnershipRanges has this form. Not collective.
coscatter_status coscatter_layout_ranges(const uint64_t *bounds,
                                         int32_t ranks,
                                         uint32_t components,
                                         struct coscatter_layout **layout);

// Gives the first cell of a rank's block, and the cell after its last.
coscatter_status coscatter_layout_block(const struct coscatter_layout *layout,
                                        int32_t rank,
                                        uint64_t *start,
                                        uint64_t *end);

// Gives the rank that owns a cell, or -1 if there is no such cell.
coscatter_status coscatter_layout_owner(const struct coscatter_layout *layout, uint64_t cell, int32_t *rank);

// Gives the most memory that this rank uses, whatever the skew, if no round has larger blocks than these.
coscatter_status coscatter_memory_bound(const struct coscatter_world *world,
                                        const struct coscatter_layout *layout,
                                        uint64_t *bytes);

// Releases a layout. Rounds and results that use it are not affected.
void coscatter_layout_free(struct coscatter_layout *layout);

// For Fortran, which copies an output that has strides: whether `place` is in a block that coscatter_local gave.
bool coscatter_is_in_result(const void *place);

// Collective: like coscatter_scatter, but `callback` makes the writes, for a range of the `items` at a time.
// An item may give any number of writes, with values of `type`, and they need no array. `context` is passed on, and may be NULL.
// The callback runs on this thread alone, in its floating-point mode. It must return, and not throw or jump.
// If it calls the world it gets COSCATTER_USAGE. Writes that don't fit the pool are asked for several times:
// a range must then give the same ones in the same order, or the round fails as bad input.
coscatter_status coscatter_scatter_from(const struct coscatter_world *world,
                                        const struct coscatter_layout *layout,
                                        coscatter_op op,
                                        coscatter_type type,
                                        size_t items,
                                        coscatter_callback callback,
                                        void *context,
                                        const struct coscatter_options *options,
                                        struct coscatter_result **result);

// Adds one write or many to a callback's chunk, from arrays like those of coscatter_scatter, which it copies.
// A few dozen at a time cost much less than one. After an error the round fails, whatever the callback returns.
coscatter_status coscatter_chunk_add(struct coscatter_chunk *out,
                                     struct coscatter_array cells,
                                     struct coscatter_array values);

// Collective: sums the `values` of particles into the cells round their `positions`, in a new result. It is a
// coscatter_scatter of each value times each of its shares, with the same bits and `options`, that never holds those terms.
// `order` is 0 for the nearest cell, 1 for cloud-in-cell or 2 for the quadratic shape.
// `positions` has a float or a double for each axis of each particle in turn, and the cell with index i lies at i.
// `values` are floats or doubles, real or complex: all components of each particle in turn.
coscatter_status coscatter_deposit(const struct coscatter_world *world,
                                   const struct coscatter_layout *layout,
                                   int32_t order,
                                   struct coscatter_array positions,
                                   struct coscatter_array values,
                                   const struct coscatter_options *options,
                                   struct coscatter_result **result);

// Collective: the reverse of coscatter_deposit. Fills `values` with those at `positions` of the array of which each rank
// gives its `block`. They have the same bits on any number of ranks. The other arguments are as for coscatter_gather,
// but a cell that is skipped counts as 0. It takes two rounds or more, and after COSCATTER_IN_DOUBT has no values.
coscatter_status coscatter_interpolate(const struct coscatter_world *world,
                                       const struct coscatter_layout *layout,
                                       int32_t order,
                                       struct coscatter_array block,
                                       struct coscatter_array positions,
                                       void *values,
                                       size_t count,
                                       const struct coscatter_options *options);

// Prepares `cells`, which count from `first_index` and are not needed afterwards. Not collective.
// An index outside the layout fails, on all ranks, every round that uses the pattern.
// The pattern is the caller's memory, outside the budget. A restarted rank makes it again.
coscatter_status coscatter_pattern_new(const struct coscatter_world *world,
                                       const struct coscatter_layout *layout,
                                       struct coscatter_array cells,
                                       uint64_t first_index,
                                       struct coscatter_pattern **pattern);

// Like coscatter_pattern_new, but it leaves out any index beyond the array, as `skip_outside` does.
coscatter_status coscatter_pattern_new_skipping(const struct coscatter_world *world,
                                                const struct coscatter_layout *layout,
                                                struct coscatter_array cells,
                                                uint64_t first_index,
                                                struct coscatter_pattern **pattern);

// Collective: like coscatter_scatter, with the pattern's layout, indices and first index, and the same bits.
// Other ranks may use another pattern, or none. That costs only time.
coscatter_status coscatter_pattern_scatter(const struct coscatter_pattern *pattern,
                                           coscatter_op op,
                                           struct coscatter_array values,
                                           const struct coscatter_options *options,
                                           struct coscatter_result **result);

// Collective: like coscatter_begin, with the pattern's layout, indices and first index.
coscatter_status coscatter_pattern_begin(const struct coscatter_pattern *pattern,
                                         coscatter_op op,
                                         struct coscatter_array values,
                                         const struct coscatter_options *options,
                                         struct coscatter_pending **pending);

// Collective: coscatter_pattern_begin for Fortran, whose compiler may free the values before the wait. It copies them.
// If there is a `complaint`, the round fails as bad input, saying that.
coscatter_status coscatter_pattern_begin_copy(const struct coscatter_pattern *pattern,
                                              coscatter_op op,
                                              struct coscatter_array values,
                                              const struct coscatter_options *options,
                                              const char *complaint,
                                              struct coscatter_pending **pending);

// Collective: like coscatter_gather, with the pattern's layout, indices and first index.
coscatter_status coscatter_pattern_gather(const struct coscatter_pattern *pattern,
                                          struct coscatter_array block,
                                          void *values,
                                          size_t count,
                                          const struct coscatter_options *options);

// Collective: coscatter_refuse, for a caller that has only the pattern at hand.
coscatter_status coscatter_pattern_refuse(const struct coscatter_pattern *pattern, const char *why);

// Collective: coscatter_refuse with the deadline of `options`, for a `world`, or else for that of a `pattern`.
coscatter_status coscatter_refuse_with(const struct coscatter_world *world,
                                       const struct coscatter_pattern *pattern,
                                       const char *why,
                                       const struct coscatter_options *options);

// Gives the memory that a pattern holds between rounds. Rust's `Pattern::bytes` says how much that can be.
coscatter_status coscatter_pattern_bytes(const struct coscatter_pattern *pattern, size_t *bytes);

// Releases a pattern.
void coscatter_pattern_free(struct coscatter_pattern *pattern);

// Collective: sends each of the `items`, of `item_bytes` each, to the rank at the same place in `ranks`, and gives those
// that were sent to this one. It is MPI_Alltoallv, with no counts to trade first, and the items need not be sorted.
// It is one round, or a part of the open step, and stores nothing. Of `options` it takes the tag and the deadline.
//
// `among` may be NULL. If all ranks give a halo, each may send only to itself and to its neighbours in that, and
// in a step waits only for those. After COSCATTER_IN_DOUBT, make the same call again at once: it then waits for that round.
coscatter_status coscatter_exchange(const struct coscatter_world *world,
                                    const struct coscatter_halo *among,
                                    struct coscatter_array ranks,
                                    const void *items,
                                    size_t item_bytes,
                                    const struct coscatter_options *options,
                                    struct coscatter_records *arrived);

// Collective: gives every rank the `items` of all. Ranks may differ in `count`. The rest is as for coscatter_exchange.
coscatter_status coscatter_allgather_items(const struct coscatter_world *world,
                                           const void *items,
                                           size_t count,
                                           size_t item_bytes,
                                           const struct coscatter_options *options,
                                           struct coscatter_records *arrived);

// Releases the memory of some records, and leaves none in `records`. That may be NULL, or all zeros.
void coscatter_records_free(struct coscatter_records *records);

// Collective: replaces so many `bytes` of `data` with those of `root`. It is one round, or a part of the open step, and
// stores nothing. Of `options` it takes the tag and the deadline. After an error `data` may hold anything, except on the
// root. But if the call was in doubt, and coscatter_outcome then says that it committed, `data` is whole.
coscatter_status coscatter_broadcast(const struct coscatter_world *world,
                                     int32_t root,
                                     void *data,
                                     size_t bytes,
                                     const struct coscatter_options *options);

// Gives this rank's block of a result as a dense array, without a copy. `type` must be the result's.
// If few cells were touched, the first call makes that array, or returns COSCATTER_NO_MEMORY.
coscatter_status coscatter_local(const struct coscatter_result *result,
                                 coscatter_type type,
                                 struct coscatter_block *block);

// Gives what coscatter_local does, but with NULL for the values. It never makes the dense array.
coscatter_status coscatter_describe(const struct coscatter_result *result, struct coscatter_block *block);

// Gives the number of this rank's cells that any rank wrote to.
coscatter_status coscatter_touched_count(const struct coscatter_result *result, size_t *count);

// Walks this rank's cells that any rank wrote to, in order, and counted as in the scatter. Not collective.
// Set `cursor` to 0, and call until `count` is 0. Each call gives the next `count` cells, at most `capacity`.
// `values` has room for all components of `capacity` cells, of `type`, which must be the result's.
// For a grid of D dimensions, `cells` has room for D * `capacity` indices.
coscatter_status coscatter_touched(const struct coscatter_result *result,
                                   uint64_t *cursor,
                                   uint64_t *cells,
                                   coscatter_type type,
                                   void *values,
                                   size_t capacity,
                                   size_t *count);

// Folds the touched cells into the caller's own block with the round's operation, and leaves the others as they
// are. `values` holds `count` values of `type`, laid out as those of coscatter_local. Not collective.
coscatter_status coscatter_merge_into(const struct coscatter_result *result,
                                      coscatter_type type,
                                      void *values,
                                      size_t count);

// For Fortran, whose wait takes the round's `out`: like coscatter_merge_into, but replaces all of `values`.
coscatter_status coscatter_copy_into(const struct coscatter_result *result,
                                     coscatter_type type,
                                     void *values,
                                     size_t count);

// Like coscatter_merge_into, into an array that has ghosts[d] layers on both sides of each axis d of the box.
coscatter_status coscatter_merge_into_padded(const struct coscatter_result *result,
                                             coscatter_type type,
                                             void *values,
                                             size_t count,
                                             const int32_t *ghosts);

// Reads any rank's cells of a result. `values` has room for `capacity` values of `type`, which must be the
// result's, and gets all components of each of the `count` cells. Not collective.
// Cells count from the `first_index` that this rank gave to the round, also after coscatter_open.
// For a grid, `count` is the number of all indices, and each is taken as an int64_t.
// After an error, `values` may hold anything.
coscatter_status coscatter_read(const struct coscatter_result *result,
                                const uint64_t *cells,
                                size_t count,
                                coscatter_type type,
                                void *values,
                                size_t capacity);

// Like coscatter_read, with indices of any type, which name cells as they do in coscatter_scatter.
coscatter_status coscatter_read_array(const struct coscatter_result *result,
                                      struct coscatter_array cells,
                                      coscatter_type type,
                                      void *values,
                                      size_t capacity);

// Gives one figure of what this rank did in a result's round, such as "bytes_sent", "entries_merged" or
// "exchanging". Times are in seconds. The error for an unknown name lists all names.
coscatter_status coscatter_stat(const struct coscatter_result *result, const char *name, double *value);

// Gives all that this rank did in a result's round as JSON, with the hot ranges of its block.
// `text`, `capacity` and `length` are as in coscatter_status_json.
coscatter_status coscatter_stats_json(const struct coscatter_result *result,
                                      char *text,
                                      size_t capacity,
                                      size_t *length);

// Releases a result, and with it the values that coscatter_local gave.
void coscatter_result_free(struct coscatter_result *result);

// Collective: merges every rank's `values` into the `cells` that they name, in a new result.
// The round commits on all ranks or fails on all. `values` holds all components of each index in turn.
// No other thread may change the arrays meanwhile: see coscatter_begin.
coscatter_status coscatter_scatter(const struct coscatter_world *world,
                                   const struct coscatter_layout *layout,
                                   coscatter_op op,
                                   struct coscatter_array cells,
                                   struct coscatter_array values,
                                   const struct coscatter_options *options,
                                   struct coscatter_result **result);

// Collective: like coscatter_scatter, but returns at once, so that the caller can compute meanwhile.
// The arrays must stay valid and unchanged until coscatter_wait returns. They are read in place, some items more
// than once, and nothing can guard them: after a change each write still counts once, with the index and the value
// that were read for it, or the round fails as bad input.
// Bad arguments open a round too, which fails as bad input: every rank hears that from coscatter_wait.
// If `pending` is NULL, this gives COSCATTER_USAGE, and the failure cancels this rank's next call.
// One round fewer than the setting COSCATTER_KEEP may be open.
coscatter_status coscatter_begin(const struct coscatter_world *world,
                                 const struct coscatter_layout *layout,
                                 coscatter_op op,
                                 struct coscatter_array cells,
                                 struct coscatter_array values,
                                 const struct coscatter_options *options,
                                 struct coscatter_pending **pending);

// Collective: coscatter_begin for Fortran, whose compiler may free the arrays before the wait. The round has the writes
// as they are at this call, or fails as bad input. For that it reads them all before it returns, and copies a small input.
coscatter_status coscatter_begin_checked(const struct coscatter_world *world,
                                         const struct coscatter_layout *layout,
                                         coscatter_op op,
                                         struct coscatter_array cells,
                                         struct coscatter_array values,
                                         const struct coscatter_options *options,
                                         struct coscatter_pending **pending);

// Waits at most `patience_s` seconds, and says whether coscatter_wait would now return at once.
coscatter_status coscatter_ready(const struct coscatter_pending *pending, double patience_s, bool *ready);

// Waits for an open round, releases it and sets `*pending` to NULL. The round's arrays are then the caller's
// again, whatever the status. Only bad arguments, or a call from a callback, leave `*pending` open.
// `deadline_s`, unless it is 0, replaces that of the round's options.
coscatter_status coscatter_wait(struct coscatter_pending **pending,
                                double deadline_s,
                                struct coscatter_result **result);

// Collective: takes this rank's place in the next round, and fails it everywhere as bad input, saying `why`.
// For a rank that cannot make its input. It never returns COSCATTER_OK.
coscatter_status coscatter_refuse(const struct coscatter_world *world, const char *why);

// For Fortran, which judges its own arrays: returns COSCATTER_USAGE, with `why` as this thread's last error.
coscatter_status coscatter_usage_error(const char *why);

// Collective: coscatter_refuse in the place of a coscatter_begin. The failure comes from coscatter_wait.
coscatter_status coscatter_begin_refusal(const struct coscatter_world *world,
                                         const char *why,
                                         const struct coscatter_options *options,
                                         struct coscatter_pending **pending);

// Collective: opens a step, and returns at once. The whole step is one round.
//
// Until its commit, each call of a halo, allreduce, exchange, broadcast and allgather of this rank belongs to it. Such a call waits only for the
// ranks whose values it needs, and gives complete, exact values at once. They are not yet committed, however: if the step
// fails, another rank may never get its own. So after COSCATTER_STEP_FAILED, put the fields back as they were before the
// step, and make it again. Any other collective call gives COSCATTER_USAGE meanwhile.
coscatter_status coscatter_step_begin(const struct coscatter_world *world,
                                      struct coscatter_step **step);

// Collective: ends a step, and waits until it has committed on all ranks. It releases the step, and sets `*step` to NULL.
//
// Once a call has failed the step, its later calls and this one give the same status, so it is enough to check this one.
// `deadline_s`, unless it is 0, replaces the world's. After COSCATTER_IN_DOUBT, coscatter_outcome tells how the step has ended.
coscatter_status coscatter_step_commit(struct coscatter_step **step,
                                       double deadline_s);

// Collective: fails a step on all ranks, as this rank's bad input, and releases it. The others are told `why`.
// This rank is not given that failure, so its next call is the retry, as theirs is.
coscatter_status coscatter_step_abandon(struct coscatter_step **step,
                                        const char *why);

// Gives this rank's place in the world.
coscatter_status coscatter_info(const struct coscatter_world *world, struct coscatter_world_info *info);

// Gives the host of a rank. Hosts count from 0, in the order of their lowest ranks.
coscatter_status coscatter_host_of(const struct coscatter_world *world, int32_t rank, int32_t *host);

// Gives the name of a rank's host. `text`, `capacity` and `length` are as in coscatter_status_json.
coscatter_status coscatter_host_name(const struct coscatter_world *world,
                                     int32_t rank,
                                     char *text,
                                     size_t capacity,
                                     size_t *length);

// Gives the job's id, which resumes it as COSCATTER_JOB. `text`, `capacity` and `length` are as in coscatter_status_json.
coscatter_status coscatter_job(const struct coscatter_world *world,
                               char *text,
                               size_t capacity,
                               size_t *length);

// Draws the id of a new job, for ranks that no single launcher starts. Give it to each as COSCATTER_JOB. It needs a
// `capacity` of 17 bytes. A stored job can begin once, with rank 0's store in the folder `store`. That may be NULL for a bare one.
coscatter_status coscatter_new_job(const char *store,
                                   char *id,
                                   size_t capacity);

// Gives, as JSON, what this rank is doing and whom it waits for. The text is cut to `capacity` bytes with
// its final 0, as by snprintf. `length`, which may be NULL, gets the length of the whole.
coscatter_status coscatter_status_json(const struct coscatter_world *world,
                                       char *text,
                                       size_t capacity,
                                       size_t *length);

// Collective: ends the job. It is a round like any other, so after a failure the world is still open.
coscatter_status coscatter_close(const struct coscatter_world *world);

// Releases a world. To the other ranks, doing so before coscatter_close is a crash.
void coscatter_world_free(struct coscatter_world *world);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* COSCATTER_H */


#include "coscatter_array.h"
