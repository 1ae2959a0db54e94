/* Prints all that a procedure can learn of an array argument, for each way in which gfortran passes one. */
#include <ISO_Fortran_binding.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>

typedef struct {
    char *first;
    ptrdiff_t offset;
    size_t item_bytes;
    int version;
    signed char rank, type;
    short attribute;
    ptrdiff_t span;
    struct {
        ptrdiff_t stride, lower, upper;
    } axes[2];
} native;

/* Every array of the program lies here, unless it is a temporary. No two numbers are alike. */
static double memory[64];
double *the_memory(void) {
    for (int at = 0; at < 64; at++) memory[at] = at;
    return memory;
}

static void show(const char *first, ptrdiff_t rows, ptrdiff_t columns, ptrdiff_t down, ptrdiff_t across) {
    size_t at = (size_t)first - (size_t)memory;
    if (at < sizeof memory) printf("at byte %zu", at);
    else printf("a temporary");
    printf(", %td by %td, strides %td and %td:", rows, columns, down, across);
    for (ptrdiff_t column = 0; column < columns; column++)
        for (ptrdiff_t row = 0; row < rows; row++) printf(" %g", *(const double *)(first + row * down + column * across));
    printf("\n");
}

void by_address_(const char *first) { show(first, 6, 1, 8, 0); }

/* That of a polymorphic dummy is followed only by its declared type. */
void by_descriptor_(const native *it) {
    printf("offset %td, %zu bytes, rank %d, type %d, span %td, from %td and %td, ", it->offset, it->item_bytes, it->rank,
           it->type, it->span, it->axes[0].lower, it->axes[1].lower);
    show(it->first, it->axes[0].upper - it->axes[0].lower + 1, it->axes[1].upper - it->axes[1].lower + 1,
         it->axes[0].stride * it->span, it->axes[1].stride * it->span);
}

void by_c_descriptor(const CFI_cdesc_t *it) {
    printf("%zu bytes, rank %d, type %d, attribute %d, from %td and %td, ", it->elem_len, it->rank, it->type,
           it->attribute, it->dim[0].lower_bound, it->dim[1].lower_bound);
    show(it->base_addr, it->dim[0].extent, it->dim[1].extent, it->dim[0].sm, it->dim[1].sm);
}
