/* A rank's distinct cells in ascending order, and the place of each index among them. At most 2^32 cells and indices. */
#ifndef DISTINCT_H
#define DISTINCT_H
#include <stdint.h>
#include <stdlib.h>

typedef struct { uint32_t *cell, *place; size_t n; } Distinct;

/* By a radix sort of the cells, each with its index's position. */
static inline Distinct distinct_of(size_t n, const uint64_t *index, uint64_t cells) {
    uint64_t *key = malloc(n * sizeof *key + 1), *other = malloc(n * sizeof *other + 1);
    for (size_t i = 0; i < n; i++) key[i] = index[i] << 32 | i;
    for (int shift = 32; (cells - 1) >> (shift - 32); shift += 11) {
        size_t next[2049] = {0};
        for (size_t i = 0; i < n; i++) next[(key[i] >> shift & 2047) + 1]++;
        for (int d = 0; d < 2048; d++) next[d + 1] += next[d];
        for (size_t i = 0; i < n; i++) other[next[key[i] >> shift & 2047]++] = key[i];
        uint64_t *sorted = other;
        other = key, key = sorted;
    }
    Distinct distinct = {malloc(n * sizeof(uint32_t) + 1), malloc(n * sizeof(uint32_t) + 1), 0};
    for (size_t i = 0; i < n; i++) {
        if (!i || key[i] >> 32 != key[i - 1] >> 32) distinct.cell[distinct.n++] = key[i] >> 32;
        distinct.place[(uint32_t)key[i]] = distinct.n - 1;
    }
    return free(key), free(other), distinct;
}
#endif
