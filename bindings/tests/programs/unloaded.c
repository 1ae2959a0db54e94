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

void make_all_that_needs_no_world(void) {
    coscatter_config *config;
    coscatter_layout *layout;
    coscatter_grid grid = {.dimensions = 2, .shape = {8, 8}, .order = COSCATTER_ORDER_C};
    if (coscatter_config_new(&config) || coscatter_config_set(config, "COSCATTER_KEY", "a key of some length")) abort();
    if (!coscatter_config_set(config, "COSCATTER_BUGDET", "1GiB") || !*coscatter_last_error()) abort();
    coscatter_config_free(config);
    if (coscatter_layout_even_grid(&grid, (int32_t[]){2, 2}, &layout)) abort();
    coscatter_layout_free(layout);
}

static coscatter_layout *kept[2];

static void free_the_first(void) { coscatter_layout_free(kept[0]); }

__attribute__((destructor)) static void free_the_second(void) { coscatter_layout_free(kept[1]); }

/* One is freed as a C++ object would be, and one by a destructor. */
void keep_layouts_until_the_end(void) {
    for (int nth = 0; nth < 2; nth++)
        if (coscatter_layout_ranges((uint64_t[]){0, 4, 9}, 2, 1, &kept[nth])) abort();
    atexit(free_the_first);
}

/* The environment keeps its address from load to load. */
void use_the_last_loads_layout(void) {
    coscatter_layout *layout;
    int32_t owner;
    char address[32];
    if (getenv("LAYOUT") && sscanf(getenv("LAYOUT"), "%p", (void **)&layout) == 1)
        if (coscatter_layout_owner(layout, 5, &owner) || owner != 1) abort();
    if (coscatter_layout_ranges((uint64_t[]){0, 4, 9}, 2, 1, &layout)) abort();
    snprintf(address, sizeof address, "%p", (void *)layout);
    setenv("LAYOUT", address, 1);
}
