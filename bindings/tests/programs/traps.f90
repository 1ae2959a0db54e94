! As with -ffpe-trap for every exception, inexact too, and with rounding upward. Any arithmetic in that mode ends the program.
program traps
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use, intrinsic :: ieee_arithmetic
  use coscatter
  implicit none

  integer(int64), parameter :: signalling = int(z'7FF0000000000001', int64)
  type(coscatter_config) :: config
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  type(ieee_round_type) :: rounding
  character(:), allocatable :: json
  real(real64) :: field(4), seconds
  integer(int64) :: bits(4)
  logical :: halts(size(ieee_all))

  call ieee_set_rounding_mode(ieee_up)
  call ieee_set_halting_mode(ieee_all, .true.)
  call coscatter_config_set(config, 'COSCATTER_TIMEOUT', '10.1s')
  call coscatter_join(world, config)
  call coscatter_layout_blocks(world, 4*world%size, grid)
  bits = [transfer(1d0, signalling), signalling, signalling, signalling]
  field = transfer(bits, field)
  call coscatter_scatter(world, grid, COSCATTER_SUM, [1 + 4*world%rank], [1d-30], result, deadline=100.1d0)
  call coscatter_merge_into(result, field)
  call coscatter_scatter(world, grid, COSCATTER_MAX, [1 + 4*world%rank], [0.5d0], result, fill=field(2))
  call coscatter_merge_into(result, field)
  if (any(transfer(field, bits) /= bits)) error stop 'the field has changed'
  call coscatter_stat(result, 'exchanging', seconds)
  call coscatter_stats_json(result, json)
  call coscatter_status_json(world, json)
  call coscatter_close(world)
  call ieee_get_rounding_mode(rounding)
  call ieee_get_halting_mode(ieee_all, halts)
  if (rounding /= ieee_up .or. .not. all(halts)) error stop 'the mode has changed'
  print '(a)', 'passed'
end program
