// An LD_PRELOAD library like libfaketime, for Go programs, which call the vDSO directly.
// It adds the number of seconds in an offset file (one int64) to CLOCK_REALTIME of this process. The file is
// $CLOCK_OFFSET_FILE, or else $CLOCK_DIRECTORY/NAME.toml for a process with the argument PATH/NAME.toml.
#define _GNU_SOURCE
#include <elf.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*get_real_time)(clockid_t, struct timespec *);
static volatile int64_t *offset_seconds;

static int get_shifted_time(clockid_t clock, struct timespec *time) {
  int result = get_real_time(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return result;
}

// replace_vdso gives the Go runtime a copy of the vDSO's symbol table that names get_shifted_time.
__attribute__((constructor)) static void replace_vdso(int argument_count, char **arguments) {
  const char *file = getenv("CLOCK_OFFSET_FILE");
  const char *directory = getenv("CLOCK_DIRECTORY");
  char path[4096];
  for (int index = 1; !file && directory && index < argument_count; index++) {
    if (!strstr(arguments[index], ".toml")) continue;
    snprintf(path, sizeof path, "%s/%s", directory, basename(arguments[index]));
    file = path;
  }
  int descriptor = file ? open(file, O_RDONLY) : -1;
  if (descriptor < 0) return;
  offset_seconds = mmap(0, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  char **environment = arguments + argument_count + 1;
  while (*environment) environment++;
  Elf64_auxv_t *entry = (Elf64_auxv_t *)(environment + 1);
  while (entry->a_type != AT_NULL && entry->a_type != AT_SYSINFO_EHDR) entry++;
  if (entry->a_type == AT_NULL) return;
  char *original = (char *)entry->a_un.a_val;
  Elf64_Ehdr *header = (Elf64_Ehdr *)original;
  size_t size = header->e_shoff + header->e_shnum * sizeof(Elf64_Shdr);
  char *copy = memcpy(malloc(size), original, size);
  Elf64_Shdr *sections = (Elf64_Shdr *)(copy + header->e_shoff);
  for (Elf64_Shdr *section = sections; section < sections + header->e_shnum; section++) {
    if (section->sh_type != SHT_DYNSYM) continue;
    Elf64_Sym *symbols = (Elf64_Sym *)(copy + section->sh_offset);
    for (Elf64_Sym *symbol = symbols; symbol < symbols + section->sh_size / sizeof *symbol; symbol++) {
      char *address = original + symbol->st_value;
      if (!strcmp(copy + sections[section->sh_link].sh_offset + symbol->st_name, "__vdso_clock_gettime")) {
        get_real_time = (void *)address;
        address = (char *)get_shifted_time;
      }
      symbol->st_value = address - copy;
    }
  }
  entry->a_un.a_val = (uint64_t)copy;
}
