/* A failure in an `atexit` handler, where a global world is closed, after the thread has had an error before. */
#include <coscatter.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static coscatter_world *world;

static void fail(void) {
    coscatter_failure failure;
    coscatter_refuse(world, "on purpose");
    if (coscatter_last_failure(&failure) || failure.fault != COSCATTER_FAULT_BAD_INPUT) return;
    if (strstr(coscatter_last_error(), "on purpose")) puts("passed");
}

int main(void) {
    if (coscatter_join(NULL, &world)) return 1;
    fail();
    return atexit(fail);
}
