// A TCP proxy that delays bytes by a table of milliseconds, which delays.py writes.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned short *delay;

struct piece {
    struct piece *next;
    long at;
    int size;
    char bytes[];
};

struct way {
    int from, to, index;
    int *users;
};

static long now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000L + t.tv_nsec / 1000;
}

static int id(struct sockaddr_in *a) {
    unsigned ip = ntohl(a->sin_addr.s_addr);
    return ip >> 8 & 255 ? ip & 255 : 0;
}

static void start(void *(*run)(void *), void *arg) {
    pthread_t t;
    pthread_attr_t a;
    pthread_attr_init(&a);
    pthread_attr_setstacksize(&a, 256 << 10);
    pthread_create(&t, &a, run, arg);
    pthread_detach(t);
}

static int put(int fd, char *b, int n) {
    while (n > 0) {
        int k = write(fd, b, n);
        if (k <= 0)
            return 0;
        b += k, n -= k;
    }
    return 1;
}

static void *carry(void *arg) {
    struct way *w = arg;
    struct piece *head = 0, *tail = 0;
    char buffer[65536];
    long held = 0;
    int open = 1;
    while (open || head) {
        long wait = head ? head->at + delay[w->index] * 1000L - now() : 0;
        if (head && wait <= 0) {
            struct piece *p = head;
            head = p->next, held -= p->size;
            int ok = put(w->to, p->bytes, p->size);
            free(p);
            if (!ok)
                break;
            continue;
        }
        if (head) {
            struct pollfd f = {open && held < 4 << 20 ? w->from : -1, POLLIN};
            struct timespec t = {0, (wait < 20000 ? wait : 20000) * 1000};
            if (ppoll(&f, 1, &t, 0) <= 0)
                continue;
        }
        int n = read(w->from, buffer, sizeof buffer);
        if (n <= 0) {
            open = 0;
            continue;
        }
        if (!head && !delay[w->index]) {
            if (put(w->to, buffer, n))
                continue;
            else
                break;
        }
        struct piece *p = malloc(sizeof *p + n);
        *p = (struct piece){0, now(), n};
        memcpy(p->bytes, buffer, n);
        if (head)
            tail->next = p;
        else
            head = p;
        tail = p, held += n;
    }
    while (head) {
        struct piece *p = head;
        head = p->next;
        free(p);
    }
    shutdown(w->to, SHUT_WR), shutdown(w->from, SHUT_RD);
    if (__sync_sub_and_fetch(w->users, 1) == 0)
        close(w->from), close(w->to), free(w->users);
    free(w);
    return 0;
}

static void *serve(void *arg) {
    int listener = (long)arg, one = 1;
    for (;;) {
        struct sockaddr_in caller, callee;
        socklen_t size = sizeof caller;
        int a = accept(listener, (void *)&caller, &size);
        if (a < 0)
            continue;
        getsockname(a, (void *)&callee, &size);
        callee.sin_port = htons(ntohs(callee.sin_port) + 1000), caller.sin_port = 0;
        int b = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(b, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &one, sizeof one);
        if (bind(b, (void *)&caller, size) || connect(b, (void *)&callee, size)) {
            close(a), close(b);
            continue;
        }
        setsockopt(a, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one),
            setsockopt(b, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        int *users = malloc(sizeof *users);
        *users = 2;
        struct way *there = malloc(sizeof *there), *back = malloc(sizeof *back);
        *there = (struct way){a, b, id(&caller) << 8 | id(&callee), users};
        *back = (struct way){b, a, id(&callee) << 8 | id(&caller), users};
        start(carry, there), start(carry, back);
    }
}

int main(int count, char **words) {
    signal(SIGPIPE, SIG_IGN);
    delay = mmap(0, 2 << 16, PROT_READ, MAP_SHARED, open(words[1], O_RDONLY), 0);
    for (int i = 2; i < count; i += 2) {
        struct sockaddr_in at = {AF_INET, htons(atoi(words[i + 1])), {inet_addr(words[i])}};
        long listener = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(listener, (void *)&at, sizeof at) || listen(listener, 512))
            return 1;
        start(serve, (void *)listener);
    }
    puts("ready"), fflush(stdout);
    for (;;)
        pause();
}
