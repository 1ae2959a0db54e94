! The calls that hand out values. Fortran has no templates, so each type gets a module. `use` merges their generic interfaces.

#define EACH "local.inc"
#include "types.inc"
