/* Judges a Fortran array by its C descriptor, which has its strides in bytes. Fortran's own means can't be trusted:
 * gfortran's `is_contiguous` ignores the other components of a structure, and `contiguous` copies no `associate` name. */
#define _GNU_SOURCE
#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#define MOST_AXES 15
/* The `type` of a checkpoint's items. */
#define ANY_TYPE 0
/* gfortran's code for the items of a class(*) array. It gives them the size of an address, whatever they are. */
#define UNLIMITED 10
/* No two neighbouring items are so many bytes apart. Addresses, which litter the stack, are larger. */
#define MOST_SPAN ((int64_t)1 << 40)

/* The type `argument` of coscatter_arguments.F90. */
typedef struct {
    char *first, *row;
    size_t count, item_bytes;
    int32_t type, rank;
    bool is_dense, is_lost;
    int64_t extents[MOST_AXES], strides[MOST_AXES];
} argument;

/* The head of gfortran's own descriptor, as it has been since version 8. Its strides count in units of `span` bytes. */
typedef struct {
    void *first;
    size_t offset, item_bytes;
    int version;
    signed char rank, type;
    short attribute;
    size_t span;
    struct {
        ptrdiff_t stride, lower, upper;
    } axes[];
} gfortran_descriptor;

const void *coscatter_fortran_native_(const gfortran_descriptor *items) { return items; }

/* Whether glibc's malloc has a block here for just so many bytes, and too small for `other_bytes`. Its size and three
 * flags lie before it. */
static bool is_allocation(char *first, size_t bytes, double other_bytes) {
    size_t header[2], page = (size_t)sysconf(_SC_PAGESIZE), in_page = (uintptr_t)first % page;
    struct iovec to = {header, sizeof header}, from = {first - sizeof header, sizeof header};
    if (in_page % 16) return false;
    /* The page before may not be readable. */
    if (in_page) memcpy(header, from.iov_base, sizeof header);
    else if (process_vm_readv(getpid(), &to, 1, &from, 1, 0) != sizeof header) return false;
    size_t size = header[1] & ~(size_t)7, due = bytes < 24 ? 32 : (bytes + 23) & ~(size_t)15;
    if (other_bytes > (double)bytes && other_bytes + 8 <= (double)size) return false;
    if (header[1] & 2) return in_page == 16 && header[0] == 0 && size == (due + 8 + page - 1) / page * page;
    return size == due || size == due + 16;
}

/* Whether the items are components of structures. After `a = pack(...)` and the like, gfortran has never set the span
 * of an allocatable, so one that could be a structure's size counts only if the items are no allocation of their own.
 * A block is rounded up, so that of a few items may hold as many structures. Then nothing tells which it is. */
static bool has_structures(const gfortran_descriptor *native, const argument *it) {
    bool could_be = it->rank > 0 && native->span > it->item_bytes && native->span < (size_t)MOST_SPAN;
    /* An item of any type may be polymorphic. Then only the span is its true size. */
    size_t last_bytes = it->type == ANY_TYPE ? native->span : it->item_bytes;
    double as_structures = (double)(it->count - 1) * (double)native->span + (double)last_bytes;
    return could_be && !(it->is_dense && is_allocation(it->first, it->count * it->item_bytes, as_structures));
}

/* Whether no array has such strides. gfortran makes those of a bind(C) procedure's dummy from a span that may be unset. */
static bool has_impossible_strides(const argument *it) {
    for (int axis = 0; axis < it->rank; axis++) {
        int64_t stride = it->strides[axis];
        if (it->extents[axis] > 1 && (stride == 0 || stride >= MOST_SPAN || stride <= -MOST_SPAN)) return true;
    }
    return false;
}

const void *coscatter_fortran_address(const void *scalar) { return scalar; }

size_t coscatter_fortran_element_bytes(const CFI_cdesc_t *items) { return items->elem_len; }

/* `native` is NULL for other compilers. */
void coscatter_fortran_describe(const CFI_cdesc_t *items, const gfortran_descriptor *native, size_t item_bytes, int32_t type,
                                argument *it) {
    it->first = items->base_addr;
    it->count = it->first != NULL;
    it->item_bytes = item_bytes;
    it->type = type;
    it->rank = it->first ? items->rank : 1;
    it->extents[0] = 0;
    it->is_dense = true;
    for (int axis = 0; it->first && axis < it->rank; axis++) {
        it->extents[axis] = items->dim[axis].extent > 0 ? items->dim[axis].extent : 0;
        it->strides[axis] = native ? native->axes[axis].stride * (int64_t)item_bytes : items->dim[axis].sm;
        /* The stride of a later axis of one item leads nowhere. */
        it->is_dense &= (axis > 0 && it->extents[axis] == 1) || it->strides[axis] == (int64_t)(it->count * item_bytes);
        it->count *= (size_t)it->extents[axis];
    }
    it->is_dense |= it->count == 0;
    /* For transpose(structures%component), gfortran describes the structures, and nothing says which part was meant.
     * For a section of a pointer to a component it gives a wrong address, and nothing tells that from a whole pointer. */
    it->is_lost = it->count > 0 && (items->elem_len > item_bytes || (native && has_structures(native, it)));
    it->is_lost |= it->count > 0 && has_impossible_strides(it);
    /* The span is no substitute: gfortran 12 gives a text that of one letter. */
    it->is_lost |= it->count > 0 && native && native->type == UNLIMITED && native->span != item_bytes;
    it->is_dense &= !it->is_lost;
    it->row = it->is_dense ? it->first : NULL;
}

/* Copies the items to the row, or back, in the order of the array's elements. */
static void copy(const argument *it, bool back) {
    int64_t at[MOST_AXES] = {0}, offset = 0;
    for (char *place = it->row; place < it->row + it->count * it->item_bytes; place += it->item_bytes) {
        char *to = back ? it->first + offset : place, *from = back ? place : it->first + offset;
        /* Constant sizes need no call. */
        if (it->item_bytes == 4) memcpy(to, from, 4);
        else if (it->item_bytes == 8) memcpy(to, from, 8);
        else memcpy(to, from, it->item_bytes);
        for (int axis = 0; axis < it->rank; axis++) {
            offset += it->strides[axis];
            if (++at[axis] < it->extents[axis]) break;
            offset -= at[axis] * it->strides[axis];
            at[axis] = 0;
        }
    }
}

/* Gives an array that is not dense a row of its own. If the items are lost, or there is no memory, that stays NULL,
 * which the library refuses. */
void coscatter_fortran_pack(argument *it) {
    if (it->is_dense || it->is_lost) return;
    it->row = malloc(it->count * it->item_bytes);
    if (it->row) copy(it, false);
}

/* Fills an array from a row of as many items. */
void coscatter_fortran_fill(const argument *it, char *row) {
    argument from_row = *it;
    from_row.row = row;
    if (!it->is_dense) copy(&from_row, true);
    else if (it->count > 0) memcpy(it->first, row, it->count * it->item_bytes);
}

bool coscatter_is_in_result(const void *place);

/* The same for an array that a call writes to. A part of a result's own block gets no copy, so that the library sees
 * where it lies, and refuses it. */
void coscatter_fortran_pack_output(argument *it) {
    if (it->count > 0 && !it->is_lost && coscatter_is_in_result(it->first)) {
        it->is_dense = true;
        it->row = it->first;
    }
    coscatter_fortran_pack(it);
}

void coscatter_fortran_release(argument *it, bool is_output) {
    if (it->is_dense || !it->row) return;
    if (is_output) copy(it, true);
    free(it->row);
    it->row = NULL;
}
