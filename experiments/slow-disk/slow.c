// Preloaded into a lab's processes. While the file $SLOW_DISK holds a number, each flush under
// site a's folders takes that many milliseconds more.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(int fd) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/a-node")) return;
  FILE *setting = fopen(getenv("SLOW_DISK"), "r");
  if (!setting) return;
  int millis;
  if (fscanf(setting, "%d", &millis) == 1) usleep(1000 * millis);
  fclose(setting);
}

int fsync(int fd) {
  delay(fd);
  return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
  delay(fd);
  return syscall(SYS_fdatasync, fd);
}
