// While the file that SLOW_WHILE names exists, each sync first waits 0.45 s.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int slowly(long call, int file) {
  struct timespec left = {0, 450000000};
  if (access(getenv("SLOW_WHILE"), F_OK) == 0) {
    while (nanosleep(&left, &left)) {}
  }
  return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
