! The procedures that coscatter_rounds.F90 declares.
!
! Within a procedure, gfortran forgets that an assumed-shape array may be a pointer to a component of structures, and
! reads it as if it were dense. It passes an array of assumed rank by the same descriptor, and leaves that as it is.
! So for gfortran the arrays have an assumed rank here, and this file must be compiled apart from the interfaces.

#define BODIES
#define GENERIC(name)
#define END_GENERIC
#define NAMES use coscatter_calls
#ifdef __GFORTRAN__
#define SHAPED(name,shape) name(..)
#else
#define SHAPED(name,shape) name shape
#endif

#include "layouts.inc"
#define EACH "indices.inc"
#include "types.inc"
