/* A thread whose cancellation is pending makes a whole job's calls, and ends only at its own cancellation point. */
#include "expect.h"
#include <pthread.h>

static int has_closed;

static void *job(void *unused) {
    coscatter_world *world;
    EXPECT(pthread_cancel(pthread_self()) == 0);
    OK(coscatter_join(NULL, &world));
    EXPECT(sum_over(world, 1.5) == 3);
    OK(coscatter_close(world));
    has_closed = 1;
    pthread_testcancel();
    return unused;
}

int main(void) {
    pthread_t thread;
    void *end;
    EXPECT(pthread_create(&thread, NULL, job, NULL) == 0 && pthread_join(thread, &end) == 0);
    EXPECT(has_closed && end == PTHREAD_CANCELED);
    puts("passed");
}
