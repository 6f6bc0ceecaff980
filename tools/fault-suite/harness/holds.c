// Stops its process before it first sends the text in HOLD_AT. holds.py loads it into a program.
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

ssize_t send(int fd, const void *bytes, size_t size, int flags) {
    static int was_held;
    const char *text = getenv("HOLD_AT");
    if (!was_held && memmem(bytes, size, text, strlen(text))) {
        was_held = 1;
        raise(SIGSTOP);
    }
    ssize_t (*real)(int, const void *, size_t, int) = dlsym(RTLD_NEXT, "send");
    return real(fd, bytes, size, flags);
}
