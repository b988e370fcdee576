// An LD_PRELOAD library that adds an offset to a process's wall and monotonic clocks.
// The file CLOCK_OFFSET_FILE holds the offset in seconds, as a native 32-bit integer.
// If CLOCK_OFFSET_WALL_ONLY is set, the monotonic clock is unchanged, as when an operator sets the time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>

static const volatile int32_t *offset_seconds;
static int offsets_monotonic;
static __typeof__(clock_gettime) *real_clock_gettime;
static __typeof__(pthread_cond_timedwait) *real_cond_timedwait;

__attribute__((constructor)) static void map_offset(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_cond_timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  offsets_monotonic = getenv("CLOCK_OFFSET_WALL_ONLY") == NULL;
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
  offset_seconds = mmap(NULL, sizeof(int32_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (offset_seconds == MAP_FAILED) err(EXIT_FAILURE, "Cannot map CLOCK_OFFSET_FILE");
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
  int status = real_clock_gettime(clock_id, time);
  if (clock_id == CLOCK_REALTIME || (offsets_monotonic && clock_id == CLOCK_MONOTONIC)) time->tv_sec += *offset_seconds;
  return status;
}

// The kernel compares the deadline with a clock that has no offset.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  struct timespec real_deadline = {deadline->tv_sec - offsets_monotonic * *offset_seconds, deadline->tv_nsec};
  return real_cond_timedwait(condition, mutex, &real_deadline);
}
