// Unreliable hardware for one node, preloaded into its process: a disk that forgets what was not
// synced, fills up, slows down and fails reads and syncs; a clock that jumps; and cables that lead
// through the suite.
//
//   DEPOT_DISK      the directory that counts as this machine's disk
//   DEPOT_HARDWARE  a directory with `dials` (see Dials.java) and `unsynced/` (see Unsynced.java).
//                   If it has a file `trace`, every change and sync is appended (see FileTrace.java)
//
// Every change to the disk first notes in `unsynced/` how to undo it, and a sync deletes the notes
// that it covers. The suite cuts the power by killing the process and undoing what is left.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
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
#define MAX_FAULTS 256
#define MAX_MAPPINGS 65536
#define SECTOR_BYTES 4096
#define COMPLETED_SYNC -1
#define FAILED_SYNC -2

static volatile struct {
  int64_t clock_offset_seconds, sync_delay_micros, free_bytes, trap_countdown, trap_sprung;
  char trap[88];
  uint16_t detours[65536];
  int64_t bad_sectors_added;
  struct { int64_t inode, offset; } bad_sectors[MAX_FAULTS];  // Inode 0 marks a free slot.
  struct { int64_t armed; char glob[120]; } failing_syncs[MAX_FAULTS];
} *dials;

static struct { char on_disk, synchronous, resized, trapped; } files[MOST_FILES];
static const char *disk, *hardware;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t last_noted_nanos[MOST_FILES];  // By inode; a clash only keeps a note for longer.
static long spares_made, spares_dropped;
static char names_unsynced = 1;
static int trace_fd = -1;

__attribute__((constructor)) static void plug_in(void) {
  char path[PATH_MAX];
  if (!(disk = getenv("DEPOT_DISK")) || !(hardware = getenv("DEPOT_HARDWARE"))) fail();
  snprintf(path, sizeof path, "%s/dials", hardware);
  int fd = REAL(open64)(path, O_RDWR);
  dials = mmap(0, sizeof *dials, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (dials == MAP_FAILED) fail();
  REAL(close)(fd);
  snprintf(path, sizeof path, "%s/trace", hardware);
  trace_fd = REAL(open64)(path, O_WRONLY | O_APPEND | O_CLOEXEC);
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
  int64_t header[] = {file->st_size, offset, kept < length ? kept : length, now_nanos(), length};
  char *old = malloc(header[2] + 1);
  if (pread(fd, old, header[2], offset) != header[2]) fail();
  append_note("inode-", file->st_ino, (struct iovec[]){{header, 40}, {old, header[2]}}, 2);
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

static void note_sync(ino_t inode, int64_t outcome, int64_t began_nanos) {
  int64_t header[] = {outcome, 0, 0, began_nanos, 0};
  append_note("inode-", inode, &(struct iovec){header, 40}, 1);
}

// A sync covers only what was written before it began, and nothing that a failed sync dropped.
static void forget_bytes(int fd, int64_t before_nanos) {
  char path[PATH_MAX];
  struct stat file;
  if (fstat(fd, &file)) return;
  if (last_noted_nanos[file.st_ino % MOST_FILES] < before_nanos
      && access(note_path(path, "failed-", file.st_ino), F_OK)) {
    REAL(unlink)(note_path(path, "inode-", file.st_ino));
  } else {
    note_sync(file.st_ino, COMPLETED_SYNC, before_nanos);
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

// The trace of changes and syncs, from which the states after a power loss are enumerated.

static void trace(char kind, int64_t inode, int64_t offset, const void *bytes, int64_t length) {
  int64_t header[] = {kind, inode, offset, length};
  if (REAL(writev)(trace_fd, (struct iovec[]){{header, 32}, {(void *)bytes, length}}, 2) < 0) fail();
}

static int64_t inode_of(int fd) {
  struct stat file;
  return fstat(fd, &file) ? 0 : file.st_ino;
}

// Both of these pass on the result of the call that they record.
static long trace_names(long result, char kind, const char *path, const char *new_path) {
  char paths[2 * PATH_MAX];
  struct stat file = {0};
  if (trace_fd < 0 || result < 0) return result;
  stat(path, &file);
  trace(kind, file.st_ino, 0, paths, snprintf(paths, sizeof paths, "%s\n%s", path, new_path));
  return result;
}

static long trace_write(long written, int fd, int64_t offset) {
  if (trace_fd < 0 || written <= 0) return written;
  if (offset < 0) offset = lseek(fd, 0, SEEK_CUR) - written;
  char *bytes = malloc(written);
  if (pread(fd, bytes, written, offset) != written) fail();
  trace('W', inode_of(fd), offset, bytes, written);
  free(bytes);
  return written;
}

// Bad sectors. Reading one gives EIO, or SIGBUS through a mapping, until it is written again.

static struct { char *start; int64_t inode, offset, length; } mappings[MAX_MAPPINGS];
static int mapping_count;
static pthread_mutex_t mappings_lock = PTHREAD_MUTEX_INITIALIZER;

// The slot of a bad sector that overlaps the range, or -1.
static int find_bad_sector(int64_t inode, int64_t offset, int64_t length) {
  for (int i = 0; i < MAX_FAULTS; i++) {
    int64_t start = dials->bad_sectors[i].offset / SECTOR_BYTES * SECTOR_BYTES;
    if (dials->bad_sectors[i].inode == inode && offset < start + SECTOR_BYTES && start < offset + length) {
      return i;
    }
  }
  return -1;
}

static int read_fails(int fd, int64_t offset, int64_t length) {
  struct stat file;
  if (!is_disk_file(fd) || !dials->bad_sectors_added || fstat(fd, &file)) return 0;
  if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
  if (offset >= file.st_size || find_bad_sector(file.st_ino, offset, length) < 0) return 0;
  errno = EIO;
  return 1;
}

// A drive remaps a bad sector when it is written. Here the write must cover the chosen byte.
static void remap_bad_sectors(int64_t inode, int64_t offset, int64_t length) {
  for (int i = 0; dials->bad_sectors_added && i < MAX_FAULTS; i++) {
    int64_t at = dials->bad_sectors[i].offset;
    if (dials->bad_sectors[i].inode == inode && offset <= at && at < offset + length) {
      dials->bad_sectors[i].inode = 0;
    }
  }
}

static size_t total_length(const struct iovec *parts, int count) {
  size_t length = 0;
  for (int i = 0; i < count; i++) length += parts[i].iov_len;
  return length;
}

ssize_t read(int fd, void *bytes, size_t length) {
  return read_fails(fd, -1, length) ? -1 : REAL(read)(fd, bytes, length);
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
  return read_fails(fd, offset, length) ? -1 : REAL(pread64)(fd, bytes, length, offset);
}

ssize_t readv(int fd, const struct iovec *parts, int count) {
  return read_fails(fd, -1, total_length(parts, count)) ? -1 : REAL(readv)(fd, parts, count);
}

// Replaces each bad page of a mapping by a page beyond the end of an empty file, which raises SIGBUS.
static void unmap_bad_pages(int mapping) {
  long page_bytes = sysconf(_SC_PAGESIZE);
  for (int i = 0; i < MAX_FAULTS; i++) {
    int64_t at = dials->bad_sectors[i].offset - mappings[mapping].offset;
    if (dials->bad_sectors[i].inode != mappings[mapping].inode) continue;
    if (at < 0 || at >= mappings[mapping].length) continue;
    int empty = memfd_create("bad-sector", MFD_CLOEXEC);
    char *page = mappings[mapping].start + at / page_bytes * page_bytes;
    if (mmap(page, page_bytes, PROT_READ, MAP_SHARED | MAP_FIXED, empty, 0) == MAP_FAILED) fail();
    REAL(close)(empty);
  }
}

// A sector can go bad under a mapping that exists already.
static void *watch_bad_sectors(void *unused) {
  for (int64_t seen = 0;; usleep(20000)) {
    if (seen == dials->bad_sectors_added) continue;
    seen = dials->bad_sectors_added;
    pthread_mutex_lock(&mappings_lock);
    for (int i = 0; i < mapping_count; i++) unmap_bad_pages(i);
    pthread_mutex_unlock(&mappings_lock);
  }
  return unused;
}

void *mmap64(void *hint, size_t length, int protection, int flags, int fd, off64_t offset) {
  static pthread_t watcher;
  char *start = REAL(mmap64)(hint, length, protection, flags, fd, offset);
  if (start == MAP_FAILED || !is_disk_file(fd)) return start;
  pthread_mutex_lock(&mappings_lock);
  if (!watcher && pthread_create(&watcher, 0, watch_bad_sectors, 0)) fail();
  if (mapping_count == MAX_MAPPINGS) fail();
  mappings[mapping_count] = (typeof(*mappings)){start, inode_of(fd), offset, length};
  unmap_bad_pages(mapping_count++);
  pthread_mutex_unlock(&mappings_lock);
  return start;
}

int munmap(void *start, size_t length) {
  pthread_mutex_lock(&mappings_lock);
  for (int i = 0; i < mapping_count; i++) {
    if (mappings[i].start == start) mappings[i] = mappings[--mapping_count];
  }
  pthread_mutex_unlock(&mappings_lock);
  return REAL(munmap)(start, length);
}

// Failed syncs. As on Linux, the pages stay in the cache, marked clean: reads still see them, later
// syncs succeed without writing them, and they are gone after a power loss.

static int fail_sync_if_armed(int fd, int64_t began_nanos) {
  char descriptor[32], path[PATH_MAX] = "", pin[PATH_MAX];
  snprintf(descriptor, sizeof descriptor, "/proc/self/fd/%d", fd);
  for (int i = 0; i < MAX_FAULTS; i++) {
    if (!dials->failing_syncs[i].armed) continue;
    if (!path[0] && readlink(descriptor, path, sizeof path - 1) < 0) fail();
    if (fnmatch((const char *)dials->failing_syncs[i].glob, path + strlen(disk), FNM_EXTMATCH)) continue;
    // The link marks the inode, and keeps its number from being reused. A directory has no such pages.
    int64_t inode = inode_of(fd);
    if (!REAL(link)(path, note_path(pin, "failed-", inode)) || errno == EEXIST) {
      note_sync(inode, FAILED_SYNC, began_nanos);
    }
    dials->failing_syncs[i].armed = 0;
    errno = EIO;
    return -1;
  }
  return 0;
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
  remap_bad_sectors(file.st_ino, offset, length);
  if (!files[fd].synchronous) note_bytes(fd, &file, offset, length);
  return 0;
}

#define WRITE(fd, offset, length, call) \
  is_disk_file(fd) ? LOCKED(prepare_write(fd, offset, length) ?: trace_write(call, fd, offset)) : call

ssize_t write(int fd, const void *bytes, size_t length) {
  return WRITE(fd, -1, length, REAL(write)(fd, bytes, length));
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  return WRITE(fd, offset, length, REAL(pwrite64)(fd, bytes, length, offset));
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  return WRITE(fd, -1, total_length(parts, count), REAL(writev)(fd, parts, count));
}

// The JDK falls back on plain writes when these two decline.
ssize_t sendfile64(int to, int from, off64_t *offset, size_t length) {
  if (is_disk_file(to) || is_disk_file(from)) return errno = EINVAL, -1;
  return REAL(sendfile64)(to, from, offset, length);
}

ssize_t copy_file_range(int from, off64_t *at, int to, off64_t *to_at, size_t length, unsigned flags) {
  if (is_disk_file(to) || is_disk_file(from)) return errno = EINVAL, -1;
  return REAL(copy_file_range)(from, at, to, to_at, length, flags);
}

static int resize(int fd, int64_t size) {
  struct stat file;
  if (fstat(fd, &file)) return -1;
  files[fd].resized = 1;
  int64_t from = size < file.st_size ? size : file.st_size;
  if (prepare_write(fd, from, llabs(file.st_size - size)) || REAL(ftruncate64)(fd, size)) return -1;
  if (trace_fd >= 0) trace('T', file.st_ino, size, "", 0);
  return 0;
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
  if (is_new) trace_names(0, 'C', path, "");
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

static int finish_sync(int fd, int with_names, int64_t began_nanos, int64_t began_in_trace) {
  if (fail_sync_if_armed(fd, began_nanos)) return -1;
  forget_bytes(fd, began_nanos);
  if (with_names) forget_names();
  if (trace_fd >= 0) trace('S', inode_of(fd), began_in_trace, "", 0);
  return 0;
}

// The real disk is not synced: only the suite cuts its power.
static int sync_file(int fd, int with_names) {
  int64_t began_nanos = now_nanos();
  int64_t began_in_trace = trace_fd < 0 ? 0 : lseek(trace_fd, 0, SEEK_END);
  files[fd].resized = 0;
  usleep(dials->sync_delay_micros);
  step_on_trap(files[fd].trapped);
  return LOCKED(finish_sync(fd, with_names, began_nanos, began_in_trace));
}

int fsync(int fd) { return is_disk_file(fd) ? sync_file(fd, 1) : REAL(fsync)(fd); }

int fdatasync(int fd) {
  return is_disk_file(fd) ? sync_file(fd, files[fd].resized) : REAL(fdatasync)(fd);
}

#define NAME(kind, path, new_path, notes, call) \
  on_disk(*new_path ? new_path : path) ? LOCKED((notes, trace_names(call, kind, path, new_path))) : call

int mkdir(const char *path, mode_t mode) {
  return NAME('D', path, "", note_creation(path), REAL(mkdir)(path, mode));
}

int link(const char *from, const char *to) {
  return NAME('L', from, to, note_creation(to), REAL(link)(from, to));
}

static void note_renaming(const char *from, const char *to) {
  step_on_trap(is_trapped(from));
  note_removal(to);
  if (!access(from, F_OK)) note_move(to, from);
}

int rename(const char *from, const char *to) {
  return NAME('R', from, to, note_renaming(from, to), REAL(rename)(from, to));
}

int unlink(const char *path) { return NAME('U', path, "", note_removal(path), REAL(unlink)(path)); }

int rmdir(const char *path) { return NAME('U', path, "", note_removal(path), REAL(rmdir)(path)); }

int remove(const char *path) { return NAME('U', path, "", note_removal(path), REAL(remove)(path)); }

int statvfs64(const char *path, struct statvfs64 *space) {
  int result = REAL(statvfs64)(path, space);
  int64_t free_bytes = dials->free_bytes;
  if (!result && free_bytes >= 0 && on_disk(path)) {
    space->f_bavail = space->f_bfree = free_bytes / space->f_frsize;
  }
  return result;
}
