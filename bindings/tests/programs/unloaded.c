/* A plugin for unloader.c. Its destructor ends the world that is still open. */
#include <coscatter.h>
#include <stdio.h>
#include <stdlib.h>

static coscatter_world *world;

__attribute__((destructor)) static void end(void) {
    if (!world) return;
    if (coscatter_close(world)) abort();
    coscatter_world_free(world);
    world = NULL;
    puts("freed");
}

void join(void) {
    if (coscatter_join(NULL, &world)) abort();
}

void join_and_end(void) {
    join();
    end();
}

void make_a_layout(void) {
    coscatter_layout *layout;
    if (coscatter_layout_ranges((uint64_t[]){0, 4, 9}, 2, 1, &layout)) abort();
    coscatter_layout_free(layout);
}
