// What no signal or firewall can do to a node. Each is off unless its variable is set.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *suspended_s;

__attribute__((constructor)) static void load(void) {
    const char *path = getenv("SUSPENDED_FILE");
    if (path) suspended_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0);
}

// The monotonic clock leaves out the time for which the machine was suspended. The others do not.
int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = syscall(SYS_clock_gettime, clock, now);
    if (suspended_s && clock == CLOCK_MONOTONIC) now->tv_sec -= *suspended_s;
    return status;
}

// The node listens on another machine than the one that its flags name.
int bind(int socket, __CONST_SOCKADDR_ARG given, socklen_t bytes) {
    const char *host = getenv("LISTEN_ON");
    if (!host || given.__sockaddr__->sa_family != AF_INET || !given.__sockaddr_in__->sin_port)
        return syscall(SYS_bind, socket, given.__sockaddr__, bytes);
    struct sockaddr_in address = *given.__sockaddr_in__;
    address.sin_addr.s_addr = inet_addr(host);
    return syscall(SYS_bind, socket, &address, sizeof address);
}
