/* C promises that errno is 0 as main begins, and the library has already run code by then. */
#include <coscatter.h>
#include <errno.h>
#include <stdio.h>

int main(void) {
    printf("errno %d\n", errno);
    coscatter_world *world;
    return coscatter_join(NULL, &world) || coscatter_close(world);
}
