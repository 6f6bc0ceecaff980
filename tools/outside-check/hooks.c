/* Preloaded into a node, to make its disk slow, hung or unreadable, to step its clock and to choose the moment at which it is paused.
 * The check gives its orders through a file that both have mapped. See hooks.py. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SECTOR = 4096, BEFORE_RECEIVE = 1, AFTER_RECEIVE, BEFORE_SEND, BEFORE_SYNC };

static volatile struct {
    int64_t sync_delay_us, read_delay_us, pause_at, bad_device, bad_inode, bad_offset, syncs_hang, clock_step_s;
} *orders;
static int (*true_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_orders(void) {
    int file = open(getenv("OUTSIDE_CHECK_ORDERS"), O_RDWR);
    orders = mmap(0, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (orders == MAP_FAILED) abort();
    close(file);
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

/* The allocator reads the clock before the orders have been mapped. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = true_clock ? true_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (orders && !status && clock == CLOCK_REALTIME) time->tv_sec += orders->clock_step_s;
    return status;
}

static void pause_if_ordered(int64_t moment) {
    if (orders->pause_at == moment && __sync_bool_compare_and_swap(&orders->pause_at, moment, 0)) raise(SIGSTOP);
}

ssize_t recv(int socket, void *to, size_t bytes, int flags) {
    pause_if_ordered(BEFORE_RECEIVE);
    ssize_t received = syscall(SYS_recvfrom, socket, to, bytes, flags, 0, 0);
    if (received > 0) pause_if_ordered(AFTER_RECEIVE);
    return received;
}

ssize_t send(int socket, const void *from, size_t bytes, int flags) {
    pause_if_ordered(BEFORE_SEND);
    return syscall(SYS_sendto, socket, from, bytes, flags, 0, 0);
}

ssize_t writev(int socket, const struct iovec *parts, int count) {
    pause_if_ordered(BEFORE_SEND);
    return syscall(SYS_writev, socket, parts, count);
}

static int sync_slowly(long call, int file) {
    pause_if_ordered(BEFORE_SYNC);
    if (orders->sync_delay_us) usleep(orders->sync_delay_us);
    while (orders->syncs_hang) usleep(10000);
    return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }

static int has_bad_sector(int file) {
    struct stat its;
    return orders->bad_inode && !fstat(file, &its) && its.st_ino == orders->bad_inode && its.st_dev == orders->bad_device;
}

/* As the kernel does, this gives what lies before the bad sector, and fails a read that begins in it. */
ssize_t pread64(int file, void *to, size_t bytes, off64_t offset) {
    if (orders->read_delay_us) usleep(orders->read_delay_us);
    if (has_bad_sector(file)) {
        off64_t bad = orders->bad_offset;
        if (offset >= bad && offset < bad + SECTOR) return errno = EIO, -1;
        if (offset < bad && offset + bytes > bad) bytes = bad - offset;
    }
    return syscall(SYS_pread64, file, to, bytes, offset);
}

/* A disk replaces a bad sector when it is written. */
ssize_t pwrite64(int file, const void *from, size_t bytes, off64_t offset) {
    if (has_bad_sector(file) && offset < orders->bad_offset + SECTOR && offset + bytes > orders->bad_offset) orders->bad_inode = 0;
    return syscall(SYS_pwrite64, file, from, bytes, offset);
}
