/* Memory ends at each large allocation of a layout in turn, under refusing.c. */
#include <coscatter.h>
#include <stdio.h>

#define COUNT (1 << 16)

__attribute__((weak)) void refuse_after(long mappings);
__attribute__((weak)) bool stop_refusing(void);

static coscatter_box boxes[COUNT];

int main(void) {
    coscatter_grid grid = {.dimensions = 1, .shape = {COUNT}, .order = COSCATTER_ORDER_C};
    coscatter_layout *layout = NULL;
    long mappings = 0;
    for (int at = 0; at < COUNT; at++) boxes[at] = (coscatter_box){.start = {at}, .end = {at + 1}};
    for (; !layout; mappings++) {
        refuse_after(mappings);
        int status = coscatter_layout_boxes(&grid, boxes, COUNT, &layout);
        if (status != COSCATTER_OK && !(stop_refusing() && status == COSCATTER_NO_MEMORY)) return 1;
    }
    int32_t owner;
    if (mappings < 2 || coscatter_layout_owner(layout, 777, &owner) || owner != 777) return 2;
    puts("passed");
}
