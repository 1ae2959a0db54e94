/* What the network and the cores allow: an all-to-all of meaningless bytes over plain TCP. See README.md.
 *
 *     plain_tcp PORT MEGABYTES MESSAGE_BYTES WINDOW_BYTES REPLIES INDEX HOST...
 *
 * Run it on every host, with that host's INDEX in the list. Each sends MEGABYTES, in messages to one host after
 * another, and stays at most WINDOW_BYTES ahead of what it has received. A message is answered by REPLIES bytes,
 * each in a packet of its own, as a protocol's acknowledgements would be. */
#include <errno.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { MOST_HOSTS = 1000, PATIENCE_S = 120 };
static char buffer[1 << 20];

static void need(int holds, const char *what) {
    if (!holds) perror(what), exit(1);
}

static double now(void) {
    struct timespec t;
    return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec + t.tv_nsec * 1e-9;
}

/* The whole machine's seconds so far: in programs, in the kernel, and stolen. */
static void core_seconds(double spent[3]) {
    double t[8];
    FILE *stat = fopen("/proc/stat", "r");
    need(stat && fscanf(stat, "cpu %lf%lf%lf%lf%lf%lf%lf%lf", t, t + 1, t + 2, t + 3, t + 4, t + 5, t + 6, t + 7) == 8, "stat");
    spent[0] = (t[0] + t[1]) / 100, spent[1] = (t[2] + t[5] + t[6]) / 100, spent[2] = t[7] / 100;
    fclose(stat);
}

static int tcp_socket(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5);
    return fd;
}

static int dial(const char *host, const char *port) {
    struct addrinfo hint = {.ai_family = AF_INET}, *to;
    need(!getaddrinfo(host, port, &hint, &to), host);
    for (;; usleep(100000)) {
        int fd = tcp_socket();
        if (!connect(fd, to->ai_addr, to->ai_addrlen)) return freeaddrinfo(to), fd;
        close(fd);
    }
}

/* A connection to each other host, and one from each. It returns once all hosts have theirs. */
static void join(const char *port, int me, int hosts, char **names, int *out, int *in) {
    struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(atoi(port))};
    int listener = tcp_socket();
    need(!bind(listener, (struct sockaddr *)&any, sizeof any) && !listen(listener, MOST_HOSTS), "listen");
    for (int n = 1; n < hosts; n++) out[n] = dial(names[(me + n) % hosts], port);
    for (int n = 1; n < hosts; n++) need((in[n] = accept(listener, 0, 0)) >= 0, "accept");
    for (int n = 1; n < hosts; n++) need(write(out[n], buffer, 1) == 1, "write");
    for (int n = 1; n < hosts; n++) need(read(in[n], buffer, 1) == 1, "read");
}

int main(int argc, char **argv) {
    int hosts = argc - 7, out[MOST_HOSTS], in[MOST_HOSTS], events = epoll_create1(0);
    errno = EINVAL, need(hosts >= 2 && hosts <= MOST_HOSTS, "usage: see the top of plain_tcp.c");
    long message = atol(argv[3]), window = atol(argv[4]), replies = atol(argv[5]), sent = 0, received = 0;
    need(message > 0 && message <= window && message <= (long)sizeof buffer, "the size of a message");
    long all = (long)(atof(argv[2]) * 1e6 / message / (hosts - 1)) * message * (hosts - 1), partial[MOST_HOSTS] = {0};
    alarm(PATIENCE_S);
    join(argv[1], atoi(argv[6]), hosts, argv + 7, out, in);
    for (int n = 1; n < hosts; n++) {
        epoll_ctl(events, EPOLL_CTL_ADD, in[n], &(struct epoll_event){EPOLLIN, {.u32 = n}});
        epoll_ctl(events, EPOLL_CTL_ADD, out[n], &(struct epoll_event){EPOLLIN, {.u32 = MOST_HOSTS + n}});
    }
    double began = now(), before[3], after[3];
    core_seconds(before);
    while (sent < all || received < all) {
        ssize_t count = 1;
        while (sent < all && sent < received + window && count > 0) {
            count = send(out[1 + sent / message % (hosts - 1)], buffer, message - sent % message, MSG_DONTWAIT);
            need(count > 0 || errno == EAGAIN, "send");
            sent += count > 0 ? count : 0;
        }
        struct epoll_event ready[64];
        for (int left = epoll_wait(events, ready, 64, 1); left-- > 0;) {
            int is_reply = ready[left].data.u32 > MOST_HOSTS, n = ready[left].data.u32 % MOST_HOSTS;
            int fd = is_reply ? out[n] : in[n];
            if ((count = recv(fd, buffer, sizeof buffer, 0)) <= 0) epoll_ctl(events, EPOLL_CTL_DEL, fd, 0);
            if (count <= 0 || is_reply) continue;
            received += count, partial[n] += count;
            for (; partial[n] >= message; partial[n] -= message)
                for (long r = 0; r < replies; r++) send(fd, buffer, 1, MSG_NOSIGNAL);
        }
    }
    double took = now() - began;
    core_seconds(after);
    printf("%.1f s, %.0f Mbit/s; core-s: programs %.1f, kernel %.1f, stolen %.1f\n", took, all * 8e-6 / took,
           after[0] - before[0], after[1] - before[1], after[2] - before[2]);
    /* Closing with replies unread would reset the connection, and lose what is still on its way. */
    for (int n = 1; n < hosts; n++) shutdown(in[n], SHUT_WR);
    for (int n = 1; n < hosts; n++)
        while (read(out[n], buffer, sizeof buffer) > 0) {}
}
