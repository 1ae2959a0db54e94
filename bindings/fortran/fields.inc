! What the procedures of halos.inc have in common: their last declarations, and the first statements of their bodies.
#ifndef FIELDS_HALO
#define FIELDS_HALO halo
#endif
    VALUE_TYPE, intent(inout), target :: FIELD(field)
    VALUE_TYPE, intent(inout), optional, target :: FIELD(field2), FIELD(field3)
    VALUE_TYPE, intent(inout), optional, target :: FIELD(field4), FIELD(field5), FIELD(field6)
    VALUE_TYPE, intent(inout), optional, target :: FIELD(field7), FIELD(field8), FIELD(field9)
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(c_field) :: fields(9)
    integer(c_size_t) :: count, bytes
    count = 0
    bytes = storage_size(field, c_size_t)/8
    call add_field(FIELDS_HALO, field, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field2, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field3, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field4, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field5, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field6, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field7, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field8, bytes, VALUE_CODE, fields, count)
    call add_field(FIELDS_HALO, field9, bytes, VALUE_CODE, fields, count)
#endif
#undef FIELDS_HALO
