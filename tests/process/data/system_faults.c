// Preloaded into a `furrow` command. The files that REALTIME_OFFSET_FILE and BOOTTIME_OFFSET_FILE name advance those clocks by
// their size in seconds, and the resolution of the name "unanswered.invalid" never ends. "slow.invalid" gives 127.0.0.1 after 2.5 s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id != CLOCK_REALTIME && clock_id != CLOCK_BOOTTIME) return result;
  const char* path = getenv(clock_id == CLOCK_REALTIME ? "REALTIME_OFFSET_FILE" : "BOOTTIME_OFFSET_FILE");
  struct stat status;
  if (path && syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0) time->tv_sec += status.st_size;
  return result;
}

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  while (name && strcmp(name, "unanswered.invalid") == 0) pause();
  if (name && strcmp(name, "slow.invalid") == 0) {
    usleep(2500000);
    name = "127.0.0.1";
  }
  return ((__typeof__(getaddrinfo)*)dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, result);
}
