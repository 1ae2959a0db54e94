/* Linked with -Wl,--wrap=main, this runs a program in a coroutine whose stack is a local array, within the thread's own. */
#include <stdio.h>
#include <string.h>
#include <ucontext.h>

/* What the documents ask of a caller's stack, and more below it than any call has been seen to take. */
enum { STACK_BYTES = 32 << 10, BELOW_BYTES = 256 << 10, UNTOUCHED = 0x5a };

int __real_main(int count, char **words);

static int its_count, status;
static char **its_words;
static void coroutine(void) { status = __real_main(its_count, its_words); }

int __wrap_main(int count, char **words) {
    static ucontext_t back, context;
    char memory[BELOW_BYTES + STACK_BYTES];
    memset(memory, UNTOUCHED, sizeof memory);
    its_count = count, its_words = words;
    getcontext(&context);
    context.uc_stack = (stack_t){.ss_sp = memory + BELOW_BYTES, .ss_size = STACK_BYTES};
    context.uc_link = &back;
    makecontext(&context, coroutine, 0);
    swapcontext(&back, &context);
    size_t lowest = 0;
    while (memory[lowest] == UNTOUCHED) lowest++;
    printf("the coroutine used %zu bytes of its %d\n", sizeof memory - lowest, STACK_BYTES);
    return status || lowest < BELOW_BYTES;
}
