/* Commits three rounds while it prints to a closed output, as a daemon may. With no argument it says what it finds. */
#include <coscatter.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void close_streams(void) {
    for (int stream = 0; stream <= 2; stream++) close(stream);
}

int main(int count, char **words) {
    coscatter_world *world;
    coscatter_layout *grid;
    coscatter_result *result;
    coscatter_commit last;
    int64_t cells[] = {1};
    double values[] = {1};
    if (count > 1 && !strcmp(words[1], "before")) close_streams();
    if (coscatter_join(NULL, &world)) return puts(coscatter_last_error()), 1;
    if (count == 1) return coscatter_last_committed(world, &last), printf("round %d\n", (int)last.round), 0;
    if (!strcmp(words[1], "after")) close_streams();
    coscatter_layout_blocks(world, 8, 1, &grid);
    for (int step = 0; step < 3; step++) {
        if (coscatter_scatter(world, grid, COSCATTER_SUM, coscatter_array_of(cells, 1), coscatter_array_of(values, 1),
                              NULL, &result))
            return 2;
        for (int cell = 0; cell < 5000; cell++) printf("cell %d holds %f\n", cell, 1.0 * cell);
    }
    /* No later file of the library's can get these numbers either. */
    for (int stream = 0; stream <= 2; stream++) {
        char link[32], target[16] = "";
        snprintf(link, sizeof link, "/proc/self/fd/%d", stream);
        if (readlink(link, target, sizeof target - 1) < 0 || strcmp(target, "/dev/null")) return 3;
    }
}
