// Unreliable hardware for one node, preloaded into its process: a disk that forgets what was not
// synced, fills up and slows down; a clock that jumps; and cables that lead through the suite.
//
//   DEPOT_DISK      the directory that counts as this machine's disk
//   DEPOT_HARDWARE  a directory with `dials` (see Dials.java) and `unsynced/` (see Unsynced.java)
//
// Every change to the disk first notes in `unsynced/` how to undo it, and a sync deletes the notes
// that it covers. The suite cuts the power by killing the process and undoing what is left.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) \
  ({ static typeof(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })
#define fail() (dprintf(2, "hardware.c:%d: %m\n", __LINE__), abort())
#define MOST_FILES 65536

static volatile struct {
  int64_t clock_offset_seconds, sync_delay_micros, free_bytes, trap_countdown, trap_sprung;
  char trap[88];
  uint16_t detours[65536];
} *dials;

static struct { char on_disk, synchronous, resized, trapped; } files[MOST_FILES];
static const char *disk, *hardware;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t last_noted_nanos[MOST_FILES];  // By inode; a clash only keeps a note for longer.
static long spares_made, spares_dropped;
static char names_unsynced = 1;

__attribute__((constructor)) static void plug_in(void) {
  char path[PATH_MAX];
  if (!(disk = getenv("DEPOT_DISK")) || !(hardware = getenv("DEPOT_HARDWARE"))) fail();
  snprintf(path, sizeof path, "%s/dials", hardware);
  int fd = REAL(open64)(path, O_RDWR);
  dials = mmap(0, sizeof *dials, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (dials == MAP_FAILED) fail();
  REAL(close)(fd);
}

// The clock and the cables.

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  if (clock == CLOCK_REALTIME && dials) now->tv_sec += dials->clock_offset_seconds;
  return result;
}

int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t length) {
  struct sockaddr_in6 copy;  // The port stands at the same offset in both families.
  int family = to.__sockaddr__->sa_family;
  if ((family != AF_INET && family != AF_INET6) || length > sizeof copy) {
    return REAL(connect)(fd, to, length);
  }
  memcpy(&copy, to.__sockaddr__, length);
  uint16_t detour = dials->detours[ntohs(copy.sin6_port)];
  if (detour) copy.sin6_port = htons(detour);
  return REAL(connect)(fd, &copy, length);
}

// Notes of what is not synced.

static int on_disk(const char *path) {
  size_t length = strlen(disk);
  return !strncmp(path, disk, length) && (path[length] == '/' || !path[length]);
}

static int is_disk_file(int fd) { return fd >= 0 && fd < MOST_FILES && files[fd].on_disk; }

static char *note_path(char *path, const char *kind, long number) {
  snprintf(path, PATH_MAX, "%s/unsynced/%s%ld", hardware, kind, number);
  return path;
}

static char *spare_path(char *path, long number) {
  return note_path(path, "spare-", ((long)getpid() << 32) + number);
}

static void append_note(const char *kind, long number, struct iovec *parts, int count) {
  char path[PATH_MAX];
  int fd = REAL(open64)(note_path(path, kind, number), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (fd < 0 || REAL(writev)(fd, parts, count) < 0) fail();
  REAL(close)(fd);
}

static int64_t now_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

// Notes the file's size and the bytes that a change to this range would destroy.
static void note_bytes(int fd, struct stat *file, int64_t offset, int64_t length) {
  int64_t kept = offset >= file->st_size ? 0 : file->st_size - offset;
  int64_t header[] = {file->st_size, offset, kept < length ? kept : length, now_nanos()};
  char *old = malloc(header[2] + 1);
  if (pread(fd, old, header[2], offset) != header[2]) fail();
  append_note("inode-", file->st_ino, (struct iovec[]){{header, 32}, {old, header[2]}}, 2);
  free(old);
  last_noted_nanos[file->st_ino % MOST_FILES] = header[3];
}

// Notes that moving `from` to `to` undoes the next change of names.
static void note_move(const char *from, const char *to) {
  struct iovec parts[] = {{(char *)from, strlen(from) + 1}, {(char *)to, strlen(to) + 1}};
  append_note("names-", 0, parts, 2);
  names_unsynced = 1;
}

static void note_creation(const char *path) {
  char spare[PATH_MAX];
  if (access(path, F_OK)) note_move(path, spare_path(spare, spares_made++));
}

static void note_removal(const char *path) {
  char spare[PATH_MAX];
  if (access(path, F_OK)) return;
  if (REAL(link)(path, spare_path(spare, spares_made++))) REAL(mkdir)(spare, 0700);
  note_move(spare, path);
}

// A sync covers only what was written before it began.
static void forget_bytes(int fd, int64_t before_nanos) {
  char path[PATH_MAX];
  struct stat file;
  if (fstat(fd, &file)) return;
  if (last_noted_nanos[file.st_ino % MOST_FILES] < before_nanos) {
    REAL(unlink)(note_path(path, "inode-", file.st_ino));
  } else {
    int64_t header[] = {-1, 0, 0, before_nanos};
    append_note("inode-", file.st_ino, &(struct iovec){header, 32}, 1);
  }
}

// As on ext4, names reach the disk in order, with the first sync that has metadata to save.
static void forget_names(void) {
  char path[PATH_MAX];
  if (!names_unsynced) return;
  REAL(unlink)(note_path(path, "names-", 0));
  while (spares_dropped < spares_made) REAL(remove)(spare_path(path, spares_dropped++));
  names_unsynced = 0;
}

// Traps freeze the process in the middle of some work, so that the suite can strike just there.

static int is_trapped(const char *path) {
  return dials->trap[0] && strstr(path, (const char *)dials->trap);
}

static void step_on_trap(int trapped) {
  if (trapped && dials->trap_countdown > 0 && --dials->trap_countdown == 0) {
    dials->trap_sprung = 1;
    kill(getpid(), SIGSTOP);
  }
}

// The disk.

#define LOCKED(work) ({              \
    pthread_mutex_lock(&lock);       \
    long result = (work);            \
    int error = errno;               \
    pthread_mutex_unlock(&lock);     \
    errno = error;                   \
    result; })

static int no_space(void) { errno = ENOSPC; return -1; }

// Makes room for a write, at the file's position if `offset` is -1, and notes how to undo it.
static int prepare_write(int fd, int64_t offset, int64_t length) {
  struct stat file;
  step_on_trap(files[fd].trapped);
  if (fstat(fd, &file)) return -1;
  if (offset < 0) offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
  int64_t growth = offset + length - file.st_size, free_bytes = dials->free_bytes;
  if (growth > 0 && free_bytes >= 0) {
    if (growth > free_bytes) return no_space();
    __sync_bool_compare_and_swap(&dials->free_bytes, free_bytes, free_bytes - growth);
  }
  files[fd].resized |= growth > 0;
  if (!files[fd].synchronous) note_bytes(fd, &file, offset, length);
  return 0;
}

#define WRITE(fd, offset, length, call) \
  is_disk_file(fd) ? LOCKED(prepare_write(fd, offset, length) ?: call) : call

ssize_t write(int fd, const void *bytes, size_t length) {
  return WRITE(fd, -1, length, REAL(write)(fd, bytes, length));
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  return WRITE(fd, offset, length, REAL(pwrite64)(fd, bytes, length, offset));
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  size_t length = 0;
  for (int i = 0; i < count; i++) length += parts[i].iov_len;
  return WRITE(fd, -1, length, REAL(writev)(fd, parts, count));
}

// The JDK falls back on plain writes when these two decline.
ssize_t sendfile64(int to, int from, off64_t *offset, size_t length) {
  return is_disk_file(to) ? (errno = EINVAL, -1) : REAL(sendfile64)(to, from, offset, length);
}

ssize_t copy_file_range(int from, off64_t *at, int to, off64_t *to_at, size_t length, unsigned flags) {
  if (is_disk_file(to)) return errno = EINVAL, -1;
  return REAL(copy_file_range)(from, at, to, to_at, length, flags);
}

static int resize(int fd, int64_t size) {
  struct stat file;
  if (fstat(fd, &file)) return -1;
  files[fd].resized = 1;
  int64_t from = size < file.st_size ? size : file.st_size;
  return prepare_write(fd, from, llabs(file.st_size - size)) ?: REAL(ftruncate64)(fd, size);
}

int ftruncate64(int fd, off64_t size) {
  return is_disk_file(fd) ? LOCKED(resize(fd, size)) : REAL(ftruncate64)(fd, size);
}

static int open_on_disk(const char *path, int flags, int mode) {
  int writes = (flags & O_ACCMODE) != O_RDONLY, is_new = (flags & O_CREAT) && access(path, F_OK);
  int trapped = is_new && is_trapped(path);
  step_on_trap(trapped);
  if (is_new && dials->free_bytes == 0) return no_space();
  if (is_new) note_creation(path);
  int fd = REAL(open64)(path, writes ? (flags & ~O_ACCMODE & ~O_TRUNC) | O_RDWR : flags, mode);
  if (fd < 0) return fd;
  if (fd >= MOST_FILES) fail();
  files[fd] = (typeof(*files)){1, !!(flags & O_DSYNC), 1, trapped};
  if (is_new) forget_bytes(fd, INT64_MAX);  // They would be of an earlier file with this inode.
  if (writes && (flags & O_TRUNC)) resize(fd, 0);
  return fd;
}

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  return on_disk(path) ? LOCKED(open_on_disk(path, flags, mode)) : REAL(open64)(path, flags, mode);
}

static void release(int fd) {
  if (is_disk_file(fd)) files[fd].on_disk = 0;
}

int close(int fd) { return release(fd), REAL(close)(fd); }

int closedir(DIR *directory) { return release(dirfd(directory)), REAL(closedir)(directory); }

// The real disk is not synced: only the suite cuts its power.
static int sync_file(int fd, int with_names) {
  int64_t began_nanos = now_nanos();
  files[fd].resized = 0;
  usleep(dials->sync_delay_micros);
  step_on_trap(files[fd].trapped);
  return LOCKED((forget_bytes(fd, began_nanos), with_names ? forget_names() : (void)0, 0));
}

int fsync(int fd) { return is_disk_file(fd) ? sync_file(fd, 1) : REAL(fsync)(fd); }

int fdatasync(int fd) {
  return is_disk_file(fd) ? sync_file(fd, files[fd].resized) : REAL(fdatasync)(fd);
}

#define NAME(path, notes, call) on_disk(path) ? LOCKED((notes, call)) : call

int mkdir(const char *path, mode_t mode) {
  return NAME(path, note_creation(path), REAL(mkdir)(path, mode));
}

int link(const char *from, const char *to) {
  return NAME(to, note_creation(to), REAL(link)(from, to));
}

static void note_renaming(const char *from, const char *to) {
  step_on_trap(is_trapped(from));
  note_removal(to);
  if (!access(from, F_OK)) note_move(to, from);
}

int rename(const char *from, const char *to) {
  return NAME(from, note_renaming(from, to), REAL(rename)(from, to));
}

int unlink(const char *path) { return NAME(path, note_removal(path), REAL(unlink)(path)); }

int rmdir(const char *path) { return NAME(path, note_removal(path), REAL(rmdir)(path)); }

int remove(const char *path) { return NAME(path, note_removal(path), REAL(remove)(path)); }

int statvfs64(const char *path, struct statvfs64 *space) {
  int result = REAL(statvfs64)(path, space);
  int64_t free_bytes = dials->free_bytes;
  if (!result && free_bytes >= 0 && on_disk(path)) {
    space->f_bavail = space->f_bfree = free_bytes / space->f_frsize;
  }
  return result;
}
