// Usage: fail_page FILE OFFSET COMMAND... Executes COMMAND, whose reads of the 4 KiB at OFFSET of FILE fail with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 1, 0), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)};
  struct sock_fprog program = {5, filter};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
  if (listener < 0 || argument_count < 4) return perror("seccomp"), 2;
  if (fork()) return execv(arguments[3], arguments + 3), 2;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  unsigned long page_offset = atol(arguments[2]);
  for (;;) {
    struct seccomp_notif request = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request)) { usleep(1000); continue; }
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/%d/fd/%d", request.pid, (int)request.data.args[0]);
    struct seccomp_notif_resp response = {.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    if (readlink(link, path, sizeof path - 1) > 0 && !strcmp(path, arguments[1])) {
      struct iovec buffer = {0, request.data.args[2]}, local = {&buffer, sizeof buffer}, remote = {(void *)request.data.args[1], sizeof buffer};
      if (request.data.nr == SYS_preadv2) process_vm_readv(request.pid, &local, 1, &remote, 1, 0);
      unsigned long offset = request.data.args[3];
      if (offset < page_offset + 4096 && page_offset < offset + buffer.iov_len) response.flags = 0, response.error = -EIO;
    }
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}
