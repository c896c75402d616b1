/*
 * Preloaded into a node to make its disk fail. Each fault lasts while the file with its name exists
 * in the directory $LEPANTO_FAULT_DIRECTORY:
 *
 *   full            A write that would extend a file fails with ENOSPC.
 *   small           Each directory reports a file system of its own, of the size of this file.
 *   stalled         A sync does not return.
 *   rebuild-paused  A rebuild stops after each large file that it has finished.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <ftw.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#define MAX_OPEN_DIRECTORY_COUNT 8
#define POLL_INTERVAL_MICROS 10000
#define LARGE_FILE_BYTES (256 << 10)
#define CALL_ORIGINAL(function, ...) \
  ((__typeof__(&function))dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

static bool stat_fault_file(const char *fault_name, struct stat *status) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("LEPANTO_FAULT_DIRECTORY"), fault_name);
  return stat(path, status) == 0;
}

static bool is_fault_active(const char *fault_name) {
  struct stat status;
  return stat_fault_file(fault_name, &status);
}

static void wait_for_repair(const char *fault_name) {
  while (is_fault_active(fault_name)) {
    usleep(POLL_INTERVAL_MICROS);
  }
}

static bool is_write_refused(int descriptor, off64_t end_offset) {
  struct stat status;
  if (is_fault_active("full") && fstat(descriptor, &status) == 0 && end_offset > status.st_size) {
    errno = ENOSPC;
    return true;
  }
  return false;
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) {
  return is_write_refused(descriptor, offset + length)
             ? -1
             : CALL_ORIGINAL(pwrite, descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  return is_write_refused(descriptor, offset + length)
             ? -1
             : CALL_ORIGINAL(pwrite64, descriptor, buffer, length, offset);
}

static __thread off_t used_bytes;

static int add_file_size(const char *path, const struct stat *status, int type) {
  used_bytes += type == FTW_F ? status->st_size : 0;
  return 0;
}

int statvfs64(const char *path, struct statvfs64 *space) {
  int result = CALL_ORIGINAL(statvfs64, path, space);
  struct stat capacity;
  if (result == 0 && stat_fault_file("small", &capacity)) {
    used_bytes = 0;
    ftw(path, add_file_size, MAX_OPEN_DIRECTORY_COUNT);
    space->f_frsize = 1;
    space->f_blocks = capacity.st_size;
    space->f_bavail = capacity.st_size > used_bytes ? capacity.st_size - used_bytes : 0;
  }
  return result;
}

int fdatasync(int descriptor) {
  wait_for_repair("stalled");
  return CALL_ORIGINAL(fdatasync, descriptor);
}

int fsync(int descriptor) {
  wait_for_repair("stalled");
  return CALL_ORIGINAL(fsync, descriptor);
}

int rename(const char *old_path, const char *new_path) {
  int result = CALL_ORIGINAL(rename, old_path, new_path);
  struct stat status;
  if (result == 0 && strstr(old_path, "rebuild.partial") != NULL && stat(new_path, &status) == 0 &&
      status.st_size >= LARGE_FILE_BYTES) {
    wait_for_repair("rebuild-paused");
  }
  return result;
}
