/* Sets the span in gfortran's descriptor of an allocatable, as the stack might have, and shows all that a callee can see. */
#include <stdio.h>

void litter_cells_(long *descriptor, long span) { descriptor[4] = span; }
void litter_masses_(long *descriptor, long span) { descriptor[4] = span; }
void litter_particles_(long *descriptor, long span) { descriptor[4] = span; }

/* A descriptor of rank 1, malloc's header, and the least block. */
void show_(long *descriptor) {
    for (int at = 0; at < 8; at++) printf("%lx ", descriptor[at]);
    for (int at = -1; at < 3; at++) printf("%lx ", ((long *)descriptor[0])[at]);
    printf("\n");
}
