!> Combining scatters into a distributed array.
!>
!>     call coscatter_join(MPI_COMM_WORLD, world)
!>     call coscatter_layout_blocks(world, 2000000000, grid)
!>     call coscatter_scatter(world, grid, COSCATTER_SUM, cells, masses, result)
!>     call coscatter_local(result, mass)   ! real(real64), pointer :: mass(:), indexed by global cell
!>     call coscatter_close(world)
!>
!> The calls mean what coscatter.h says, with these differences:
!>
!> - Cells count from 1, unless a round is given another `first_index`. Its result then counts from that,
!>   in reads and in the bounds of coscatter_local, also after coscatter_open. Ranks count from 0, as in MPI.
!> - The communicator may be one of mpi_f08 or of mpi. Each `use coscatter` takes gfortran a few seconds, and less with `only`.
!> - Every call takes an optional `stat`. Without it, an error ends the program with its message.
!> - Values are real or integer, and indices integer, of 32 or 64 bits. With k components, values are (k, n).
!>   A table of (n, k) fails the round, and has no room for a read. So does any shape that lies across that of the
!>   indices, as (n, 8) does for (8, n). A square table can't be told from its transpose.
!> - Any array, section, component, pointer, `associate` name or expression will do. One that is not contiguous is copied.
!>   Only a pointer to a component of structures, and a transpose of a component, are refused where gfortran does not
!>   copy them, since it may give a wrong address. Pass structures%component itself, or put an input in brackets.
!>   The compiler refuses an assumed size, as in cells(*), and an assumed rank. Pass cells(1:n).
!>   Indices have rank 1 to 3, or up to 7 in coscatter_chunk_add and coscatter_pattern_new. Values have their rank, one more
!>   or one less, or any from 1 to 3 if the indices' is at most 3. The block of a gather, and `out`, have rank 1 to 4.
!>   A checkpoint's items have rank 0 to 8. Pass a polymorphic array within `type is`, and as a section: items(:).
!> - gfortran 12 itself misreads some names for a component of structures, and hands on the wrong numbers: see docs/known-issues.md.
!> - A scalar in place of the values serves all writes. The calls that take or make cells have an optional `skip_outside`,
!>   but for coscatter_read: if it is true, an index beyond the array is left out.
!> - For COSCATTER_SUM, values may be complex. For COSCATTER_MINLOC and COSCATTER_MAXLOC they are of a type such as
!>   coscatter_located_f64, which has a `value` and an integer `payload` of the same width.
!>
!> coscatter_scatter(world, layout, op, cells, values, result [, tag, fill, deadline, first_index, stat])
!> coscatter_begin(world, layout, op, cells, values, pending [, tag, fill, deadline, first_index, stat])
!>     Collective. Contiguous arrays are not copied. For coscatter_begin they must be contiguous targets,
!>     and stay as they are until coscatter_wait. It copies small ones, and takes a checksum of others, since gfortran
!>     may have passed a copy that it frees. So the round has the writes as they were at the call, or fails as bad input.
!>     Arrays that coscatter_begin can't take fail its round, which every rank hears from coscatter_wait.
!>     That takes the round's `out=`. If the array does not fit it gives COSCATTER_USAGE, and the result all the same.
!> coscatter_scatter_from(world, layout, op, type, items, callback, result [, tag, fill, deadline, first_index, stat])
!>     Collective. callback(first, last, out, stat) makes the writes of the items first to last, which count from 1 and
!>     have 64 bits, and gives them to coscatter_chunk_add(out, cells, values [, stat]). `type` is the values', such as COSCATTER_F64.
!> coscatter_accumulate(world, layout, op, type, writes [, tag, fill, deadline, first_index, stat])
!>     Collective. Opens a coscatter_accumulation, which takes any number of coscatter_accumulate_add(writes, cells, values [, stat]).
!>     coscatter_accumulate_finish(writes, result [, stat]) commits them, and coscatter_accumulate_refuse(writes, why [, stat]) fails them.
!> coscatter_gather(world, layout, block, cells, values [, tag, deadline, first_index, stat])
!>     Collective. Fills values(n), or values(k, n), with those cells of the array of which each rank gives its block.
!>     That has the shape of coscatter_local's. Contiguous arrays are not copied.
!> coscatter_deposit(world, layout, order, positions, values, result [, tag, fill, deadline, first_index, stat])
!> coscatter_interpolate(world, layout, order, block, positions, values [, tag, deadline, first_index, stat])
!>     Collective. A sum and its reverse, for particles at real positions(D, n). The cell with index i lies at i.
!>     `order` is 0 for the nearest cell, 1 for cloud-in-cell or 2 for the quadratic shape. Values are real or complex.
!> coscatter_allreduce(world, op, values [, tag, deadline, stat])
!>     Collective. Replaces a scalar, or each item of an array, with the result over all ranks.
!> coscatter_exchange(world, ranks, items, arrived [, among, tag, deadline, stat])
!> coscatter_allgather(world, items, arrived [, tag, deadline, stat])
!>     Collective. The items are like a checkpoint's, and `among` is a halo. `arrived` is a coscatter_arrived, which has a `count`
!>     and counts(0:size-1). coscatter_take(arrived, items [, stat]) moves its records into an array of just so many.
!> coscatter_broadcast(world, root, items [, tag, deadline, stat])
!>     Collective. Replaces a scalar or an array, of any type without pointers or allocatables, with that of `root`.
!> coscatter_pattern_new(world, layout, cells, pattern [, first_index, stat])
!>     Prepares indices that stay, and are not needed afterwards. Not collective. coscatter_free releases the pattern,
!>     and coscatter_pattern_bytes(pattern) is its size.
!> coscatter_pattern_scatter(pattern, op, values, result [, tag, fill, deadline, stat])
!> coscatter_pattern_gather(pattern, block, values [, tag, deadline, stat])
!>     Collective. A scatter and a gather with the pattern's layout, cells and first index.
!> coscatter_pattern_begin(pattern, op, values, pending [, tag, fill, deadline, stat])
!>     Collective. Like coscatter_begin, but it copies the values, so any array will do.
!> coscatter_halo_new(world, layout, ghosts, halo [, periodic, stat])
!>     The halo of arrays with ghosts(d) layers on both sides of each axis d. A row of one, as [2], serves all axes. Not collective.
!> coscatter_shared_new(world, ids, halo [, stat])
!>     Collective. The halo of arrays with a value for each of ids(n). coscatter_free releases either.
!> coscatter_halo_combine(halo, op, field [, field2, ... field9, tag, deadline, stat])
!> coscatter_halo_fill(halo, field [, field2, ... field9, tag, deadline, stat])
!> coscatter_halo_begin(halo, op, pending, field [, ...]), coscatter_halo_begin_fill(halo, pending, field [, ...])
!>     Collective. The fields have one type and rank, and any components first. `pending` is a coscatter_pending_halo.
!>     `op` may be a row with one operation for each field, as in [COSCATTER_SUM, COSCATTER_MAX, COSCATTER_FILL].
!> coscatter_halo_wait(pending, field [, field2, ... field9, deadline, stat]), coscatter_halo_resume(halo, field [, ...])
!>     Change the fields by a round that was begun, or left in doubt.
!> coscatter_step_begin(world, step [, stat]), coscatter_step_commit(step [, deadline, stat])
!>     Collective. The calls of halos, the allreduces and the calls that move records between them are one round.
!>     `step` is a coscatter_step.
!>     coscatter_step_abandon(step, why [, stat]) fails it instead.
!> coscatter_local(result, values [, stat])
!>     Points values(first:last), or values(1:k, first:last), at this rank's block. It is read-only,
!>     and valid until the result is released. A block too large for memory gives COSCATTER_NO_MEMORY.
!> coscatter_touched(result, cells, values [, stat])
!>     Allocates cells(n), of 64 bits, and values(n) or values(k, n): this rank's cells that were written to, in order.
!> coscatter_merge_into(result, values [, stat])
!>     Folds those cells into the caller's own block, with the round's operation. Not collective.
!> coscatter_read(result, cells, values [, stat])
!>     Reads any rank's cells. Not collective.
!>
!> With a grid of D dimensions, from coscatter_grids.f90, cells are (D, n) in every call. coscatter_local then points
!> values(i1:i2, j1:j2 [, k1:k2]) at this rank's box, or values(1:k, i1:i2, ...) if there are components.
!> A block for a gather or for coscatter_merge_into has that shape too, or is one row of its values.
!> A block of several boxes holds them one after another, as one row or as (k, n). In a grid of one axis, coscatter_local
!> refuses it, since its bounds would pass for cells.
!>
!> coscatter_checkpoints.f90 and coscatter_base.f90 describe the other calls.
module coscatter
  use, intrinsic :: iso_c_binding, only: c_int32_t
  use coscatter_accumulations, only: coscatter_accumulation, coscatter_accumulate, coscatter_accumulate_finish, &
                                     coscatter_accumulate_refuse
  use coscatter_base, only: coscatter_config, coscatter_world, coscatter_layout, coscatter_pending, &
                            coscatter_result, coscatter_commit, coscatter_failure, &
                            coscatter_located_f32, coscatter_located_f64, coscatter_located_i32, coscatter_located_i64, &
                            coscatter_config_set, join_launched, coscatter_close, coscatter_free, &
                            coscatter_host_of, coscatter_host_name, coscatter_status_json, coscatter_memory_bound, &
                            coscatter_job, coscatter_new_job, &
                            coscatter_layout_blocks, coscatter_layout_block, &
                            coscatter_layout_owner, coscatter_ready, coscatter_wait, coscatter_refuse, &
                            coscatter_outcome, coscatter_last_committed, coscatter_kept, coscatter_open, &
                            coscatter_stat, coscatter_stats_json, coscatter_last_error, coscatter_last_failure
  use coscatter_checkpoints, only: coscatter_saved, coscatter_last_checkpoint, coscatter_items_of, coscatter_wants_checkpoint
  use coscatter_halos, only: coscatter_halo, coscatter_pending_halo, coscatter_free
  use coscatter_mpi
  use coscatter_on_demand, only: coscatter_chunk, coscatter_callback, coscatter_scatter_from
  use coscatter_patterns, only: coscatter_pattern, coscatter_pattern_bytes, coscatter_free
  use coscatter_records, only: coscatter_arrived, coscatter_free
  use coscatter_rounds
  use coscatter_steps
  use coscatter_local_f32
  use coscatter_local_f64
  use coscatter_local_i32
  use coscatter_local_i64
  use coscatter_local_f32_complex
  use coscatter_local_f64_complex
  use coscatter_local_f32_located
  use coscatter_local_f64_located
  use coscatter_local_i32_located
  use coscatter_local_i64_located
  implicit none
  private :: c_int32_t, join_launched, join_mpi_f08, join_mpi

  include 'constants.inc'

  !> Collective. (comm, world [, config, stat]) joins the ranks of a communicator of mpi_f08 or of mpi.
  !> (world [, config, stat]) joins those that a launcher started, or else makes a world of one.
  interface coscatter_join
    module procedure join_launched, join_mpi_f08, join_mpi
  end interface
end module
