/* Preloaded into each node: a wrong time of day, slow syncs, a full disk, and connections that go through a relay.
   The file that SHIM_CONTROLS names has the settings, which nodes.py changes while the node runs.
   If SHIM_UNSYNCED names a directory, it gets what nodes.py needs to undo the writes that no sync has covered. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name)              \
  static __typeof__(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

enum { ROOMY, FULL, REFUSING };

struct controls {
  int64_t clock_offset_seconds;
  int64_t sync_delay_micros;
  int64_t disk; /* ROOMY, FULL (it says so) or REFUSING (and no file grows) */
  uint16_t detours[65536]; /* by port; 0 for none */
};

static struct controls none;
static volatile struct controls *controls = &none;
static const char *unsynced;
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void map_controls(void) {
  unsynced = getenv("SHIM_UNSYNCED");
  int file = open(getenv("SHIM_CONTROLS"), O_RDONLY | O_CLOEXEC);
  controls = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
  if (controls == MAP_FAILED) abort();
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  NEXT(clock_gettime);
  int result = next(clock, time);
  if (!result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += controls->clock_offset_seconds;
  return result;
}

int gettimeofday(struct timeval *time, void *zone) {
  NEXT(gettimeofday);
  int result = next(time, zone);
  if (!result) time->tv_sec += controls->clock_offset_seconds;
  return result;
}

/* A file with unsynced writes has two entries, named by its inode: a hard link, and a list of what each write replaced. */
struct undo_paths {
  char link[512], list[512];
};

static int is_tracked(int file, struct undo_paths *paths) {
  struct stat about;
  if (!unsynced || file <= STDERR_FILENO || fstat(file, &about) || !S_ISREG(about.st_mode)) return 0;
  snprintf(paths->link, sizeof paths->link, "%s/%lu.file", unsynced, about.st_ino);
  snprintf(paths->list, sizeof paths->list, "%s/%lu.undo", unsynced, about.st_ino);
  return 1;
}

/* Writes that overlap a sync count as covered by it, so the doubt goes to the node. */
static int synced(int file, int result) {
  struct undo_paths paths;
  if (!result && is_tracked(file, &paths)) {
    pthread_mutex_lock(&undo_lock);
    unlink(paths.list), unlink(paths.link);
    pthread_mutex_unlock(&undo_lock);
  }
  return result;
}

/* Returns whether it holds the lock, which the caller releases after the write. An offset of -1 is the file's own. */
static int save_for_undo(int file, off64_t offset, size_t length) {
  struct undo_paths paths;
  struct stat about;
  char self[64];
  if (!is_tracked(file, &paths)) return 0;
  int flags = fcntl(file, F_GETFL);
  if (flags & O_DSYNC) return synced(file, 0);
  pthread_mutex_lock(&undo_lock);
  snprintf(self, sizeof self, "/proc/self/fd/%d", file);
  if ((linkat(AT_FDCWD, self, AT_FDCWD, paths.link, AT_SYMLINK_FOLLOW) && errno != EEXIST) || fstat(file, &about)) return 1;
  if (offset < 0) offset = flags & O_APPEND ? about.st_size : lseek64(file, 0, SEEK_CUR);
  int source = open(paths.link, O_RDONLY | O_CLOEXEC), list = open(paths.list, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  char *old = malloc(length + 1);
  int64_t header[] = {about.st_size, offset, length, pread64(source, old, length, offset)};
  if (header[3] < 0 || writev(list, (struct iovec[]){{header, sizeof header}, {old, header[3]}}, 2) < 0) abort();
  free(old), close(source), close(list);
  return 1;
}

static ssize_t written(int locked, ssize_t result) {
  if (locked) pthread_mutex_unlock(&undo_lock);
  return result;
}

int fsync(int file) {
  NEXT(fsync);
  if (controls->sync_delay_micros) usleep(controls->sync_delay_micros);
  return synced(file, next(file));
}

int fdatasync(int file) {
  NEXT(fdatasync);
  if (controls->sync_delay_micros) usleep(controls->sync_delay_micros);
  return synced(file, next(file));
}

#define REPORT_FULL(name)                                                            \
  int name(const char *path, struct name *space) {                                   \
    NEXT(name);                                                                      \
    int result = next(path, space);                                                  \
    if (!result && controls->disk != ROOMY) space->f_bfree = space->f_bavail = 0;    \
    return result;                                                                   \
  }
REPORT_FULL(statvfs)
REPORT_FULL(statvfs64)

/* The node's log is spared. An offset of -1 is the file's own. */
static int has_no_room(int file, off64_t offset, size_t length) {
  struct stat about;
  if (controls->disk != REFUSING || file <= STDERR_FILENO || fstat(file, &about) || !S_ISREG(about.st_mode)) return 0;
  if ((offset < 0 ? lseek64(file, 0, SEEK_CUR) : offset) + (off64_t)length <= about.st_size) return 0;
  errno = ENOSPC;
  return 1;
}

ssize_t write(int file, const void *bytes, size_t length) {
  NEXT(write);
  if (has_no_room(file, -1, length)) return -1;
  int locked = save_for_undo(file, -1, length);
  return written(locked, next(file, bytes, length));
}

#define REFUSE_GROWTH(name)                                                          \
  ssize_t name(int file, const void *bytes, size_t length, off64_t offset) {         \
    NEXT(name);                                                                      \
    if (has_no_room(file, offset, length)) return -1;                                \
    int locked = save_for_undo(file, offset, length);                                \
    return written(locked, next(file, bytes, length, offset));                       \
  }
REFUSE_GROWTH(pwrite)
REFUSE_GROWTH(pwrite64)

int connect(int socket, __CONST_SOCKADDR_ARG target, socklen_t length) {
  NEXT(connect);
  struct sockaddr_in6 copy; /* The port is at the same place in both families. */
  int family = target.__sockaddr__->sa_family;
  if ((family != AF_INET && family != AF_INET6) || length > sizeof copy) return next(socket, target, length);
  memcpy(&copy, target.__sockaddr__, length);
  uint16_t detour = controls->detours[ntohs(copy.sin6_port)];
  if (detour) copy.sin6_port = htons(detour);
  return next(socket, (struct sockaddr *)&copy, length);
}
