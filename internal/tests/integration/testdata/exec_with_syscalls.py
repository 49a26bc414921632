"""Usage: exec_with_syscalls.py NAME,NAME... PROGRAM [ARGUMENT...]

Replaces this process with PROGRAM, in which each system call that is not named fails with EPERM.
"""
import errno
import os
import sys
from ctypes import CDLL, c_char_p, c_int, c_uint, c_uint32, c_void_p

SCMP_ACT_ALLOW = 0x7FFF0000
SCMP_ACT_ERRNO = 0x00050000

seccomp = CDLL("libseccomp.so.2")
seccomp.seccomp_init.argtypes, seccomp.seccomp_init.restype = [c_uint32], c_void_p
seccomp.seccomp_syscall_resolve_name.argtypes = [c_char_p]
seccomp.seccomp_rule_add.argtypes = [c_void_p, c_uint32, c_int, c_uint]
seccomp.seccomp_load.argtypes = [c_void_p]

rules = seccomp.seccomp_init(SCMP_ACT_ERRNO | errno.EPERM)
numbers = {seccomp.seccomp_syscall_resolve_name(name) for name in os.fsencode(sys.argv[1]).split(b",")}
# A negative number stands for a call of another architecture.
results = [seccomp.seccomp_rule_add(rules, SCMP_ACT_ALLOW, number, 0) for number in numbers if number >= 0]
if any(results) or seccomp.seccomp_load(rules):
    sys.exit("libseccomp has refused the filter")
os.execv(sys.argv[2], sys.argv[2:])
