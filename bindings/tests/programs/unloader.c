/* unloader PLUGIN TIMES CALL: loads a plugin, calls it on a thread that then ends, and unloads it, so many times. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef int at_thread_exit(void (*)(void *), void *, void *);
static at_thread_exit *the_c_librarys;

/* The first use of a thread-local variable comes here, and takes the loader's lock. The thread named in LATE is slow. */
int __cxa_thread_atexit_impl(void (*destroy)(void *), void *variable, void *library) {
    char name[16];
    pthread_getname_np(pthread_self(), name, sizeof name);
    if (getenv("LATE") && !strcmp(name, getenv("LATE"))) {
        puts("late");
        usleep(300000);
    }
    return the_c_librarys(destroy, variable, library);
}

static void *call(void *function) {
    ((void (*)(void))function)();
    return NULL;
}

static long pages(void) {
    long count = 0;
    FILE *file = fopen("/proc/self/statm", "r");
    if (fscanf(file, "%ld", &count) != 1) abort();
    fclose(file);
    return count;
}

int main(int count, char **words) {
    the_c_librarys = (at_thread_exit *)dlsym(RTLD_NEXT, "__cxa_thread_atexit_impl");
    if (count != 4) return 2;
    long at_first = 0;
    for (int nth = 0; nth < atoi(words[2]); nth++) {
        void *plugin = dlopen(words[1], RTLD_NOW);
        pthread_t thread;
        if (!plugin || pthread_create(&thread, NULL, call, dlsym(plugin, words[3]))) return 2;
        pthread_join(thread, NULL);
        dlclose(plugin);
        if (nth == 0) at_first = pages();
    }
    printf("unloaded, with %ld more pages\n", pages() - at_first);
}
