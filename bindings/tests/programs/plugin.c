/* A plugin that joins or closes its world while the loader holds its lock, as a static object of C++ does. */
#include <coscatter.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static coscatter_world *world;

void join(void) {
    if (coscatter_join(NULL, &world)) printf("refused: %s\n", coscatter_last_error());
}

__attribute__((constructor)) static void on_load(void) {
    if (getenv("JOINS_ON_LOAD")) join();
}

/* The launcher's store shows the close of a stored world, which removes the rank's folder. */
__attribute__((destructor)) static void on_unload(void) {
    if (!world || coscatter_close(world)) return;
    char path[4096];
    snprintf(path, sizeof path, "%s/rank-%s", getenv("COSCATTER_STORE"), getenv("COSCATTER_RANK"));
    puts(getenv("NOTES_ITS_CLOSE") && !access(path, F_OK) ? "not noted" : "passed");
}
