// A library for LD_PRELOAD. It delays each sync by the microseconds in the 4 bytes of the file $SYNC_DELAY_FILE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static const volatile uint32_t *delay_micros;

__attribute__((constructor)) static void map_delay_file(void) {
  int descriptor = open(getenv("SYNC_DELAY_FILE"), O_RDONLY);
  delay_micros = mmap(NULL, sizeof *delay_micros, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static void delay_sync(void) {
  if (*delay_micros > 0) {
    usleep(*delay_micros);
  }
}

int fsync(int descriptor) {
  delay_sync();
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_sync();
  return syscall(SYS_fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
  if (*delay_micros > 0 && (fcntl(descriptor, F_GETFL) & O_DSYNC)) {
    delay_sync();
  }
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
