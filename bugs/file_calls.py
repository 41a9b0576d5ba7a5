"""Makes one of a program's file calls fail with EIO."""
import os
import subprocess

import lab

# Fails the call whose number is in FAILING, among those of that KIND on files WITHIN a folder since the file ARMED appeared.
# Removes that file then. Until then it lists there each call's kind: its name, its callers, and its file without the numbers.
SHIM = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <execinfo.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int calls;
static void describe(char *kind, const char *call, const char *path) {
  void *callers[8];
  unsigned site = 0;
  for (int i = backtrace(callers, 8); i--;) site = 31 * site + (unsigned long)callers[i] % 4096;
  const char *name = strrchr(path, '/') ?: path;
  int length = strpbrk(name, "0123456789") ? name + 1 - path : strlen(path);
  sprintf(kind, "%s %08x .%.*s\n", call, site, length, path);
}
static int fails(const char *call, int folder, const char *path) {
  char link[32], real[4096] = "", kind[4200];
  if (!path || *path != '/') sprintf(link, "/proc/self/fd/%d", folder), readlink(link, real, 4095), path = real;
  if (!(path = strstr(path, getenv("WITHIN"))) || access(getenv("ARMED"), F_OK)) return 0;
  describe(kind, call, path + strlen(getenv("WITHIN")));
  int list = syscall(SYS_openat, -100, getenv("ARMED"), 02002001);
  syscall(SYS_write, list, kind, strlen(kind)), close(list);
  if (!strstr(kind, getenv("KIND")) || __atomic_fetch_add(&calls, 1, __ATOMIC_SEQ_CST) != atoi(getenv("FAILING"))) return 0;
  syscall(SYS_unlinkat, -100, getenv("ARMED"), 0);
  return errno = EIO;
}
#define WRAP(name, type, failure, folder, path) \
  type name##_(long a, long b, long c, long d, long e) __asm__(#name); \
  type name##_(long a, long b, long c, long d, long e) { \
    return fails(#name, folder, (char *)path) ? failure : ((type(*)(long, long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d, e); }
WRAP(statx, int, -1, a, b) WRAP(open64, int, -1, -1, a) WRAP(opendir, void *, NULL, -1, a) WRAP(realpath, void *, NULL, -1, a)
WRAP(mkdir, int, -1, -1, a) WRAP(rename, int, -1, -1, a) WRAP(unlink, int, -1, -1, a)
WRAP(read, long, -1, a, 0) WRAP(write, long, -1, a, 0) WRAP(pwrite64, long, -1, a, 0) WRAP(fsync, int, -1, a, 0) WRAP(fdatasync, int, -1, a, 0)
"""
LIBRARY = f"{lab.LAB}/shim.so"
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", LIBRARY, "-x", "c", "-"], input=SHIM.encode(), check=True)


class Fault:
    """The call of that number, among those of that kind. `armed` is a file of its own."""

    def __init__(self, armed: str, failing: int = 0, kind: str = "") -> None:
        self.armed, self.failing, self.kind = armed, failing, kind

    def prefix(self, within: str) -> list[str]:
        return ["env", f"LD_PRELOAD={LIBRARY}", f"WITHIN={within}", f"ARMED={self.armed}", f"FAILING={self.failing}",
                f"KIND={self.kind}"]

    def arm(self) -> None:
        open(self.armed, "w").close()

    def kinds(self) -> set[str]:
        """Of the calls since it was armed, or none if one has failed."""
        try:
            with open(self.armed) as calls:
                return set(calls)
        except FileNotFoundError:
            return set()

    def disarm(self) -> bool:
        """Tells whether a call has failed."""
        try:
            os.remove(self.armed)
        except FileNotFoundError:
            return True
        return False
