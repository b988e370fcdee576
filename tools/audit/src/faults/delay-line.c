// Usage: delay-line TAP TAP DELAY_MS. Passes frames between two tap devices in both directions, late and in order.
// Unlike netem it needs no kernel module, and unlike wirefilter it drops no frame while it waits for a CPU.
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

struct frame {
  struct frame *next;
  long due_ms;
  int output;
  ssize_t length;
  char bytes[];
};

static long get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static int open_tap(const char *name) {
  struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
  snprintf(request.ifr_name, IFNAMSIZ, "%s", name);
  int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) < 0) err(1, "cannot open the tap device %s", name);
  return descriptor;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) errx(2, "expected TAP TAP DELAY_MS");
  struct pollfd taps[] = {{open_tap(arguments[1]), POLLIN, 0}, {open_tap(arguments[2]), POLLIN, 0}};
  long delay_ms = atol(arguments[3]);
  struct frame *head = NULL, **tail = &head;
  static char buffer[1 << 16];
  for (;;) {
    long now_ms = get_time_ms();
    while (head && head->due_ms <= now_ms) {
      struct frame *frame = head;
      if (write(frame->output, frame->bytes, frame->length) < 0) warn("cannot write a frame");
      if (!(head = frame->next)) tail = &head;
      free(frame);
    }
    poll(taps, 2, head ? head->due_ms - now_ms : -1);
    for (int index = 0; index < 2; index++) {
      for (ssize_t length; (length = read(taps[index].fd, buffer, sizeof buffer)) > 0;) {
        struct frame *frame = malloc(sizeof *frame + length);
        *frame = (struct frame){NULL, get_time_ms() + delay_ms, taps[1 - index].fd, length};
        memcpy(frame->bytes, buffer, length);
        *tail = frame;
        tail = &frame->next;
      }
    }
  }
}
