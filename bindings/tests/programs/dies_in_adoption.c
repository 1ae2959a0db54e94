/* Preloaded into a rank, this kills it once it has saved a new epoch in another rank's store, before that epoch begins. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* A state is synced as it is opened, twice as it is mended, and then for the promise and for the epoch. */
enum { SYNCS = 5, RANKS = 256 };

int fdatasync(int file) {
    static int syncs[RANKS];
    char link[64], path[4096] = "";
    int result = syscall(SYS_fdatasync, file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    const char *store = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/rank-") : NULL;
    int rank = store && strstr(store, "/state") ? atoi(store + strlen("/rank-")) : -1;
    if (rank >= 0 && rank != atoi(getenv("OMPI_COMM_WORLD_RANK")) && ++syncs[rank] == SYNCS) {
        fputs("dies in the adoption\n", stderr);
        raise(SIGKILL);
    }
    return result;
}
