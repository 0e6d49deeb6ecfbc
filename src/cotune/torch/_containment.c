/* The part of a fork in which no Python may run: see containment.py, and journal/twins.md.
 *
 * Until it is contained, the copy runs only the functions of this file. They allocate nothing and
 * take no lock, as the thread that held one is not in the copy. */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#if !defined(__linux__) || !defined(__x86_64__)
#error "The filter of system calls is written for Linux on x86-64."
#endif
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

enum {
    /* The flags of glibc's `fork`, but for the signal that tells the parent of the child's end. */
    AS_A_FORK = CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID,
    /* Shared memory of up to this size may be a progress bar's lock, so the copy gets its own. */
    SMALL_BYTES = 1 << 16,
    /* As the fifth argument of `openat`, which has four: the file's type has been checked. */
    CHECKED = 0x0C07C4EC,
    /* The major number of /dev/null, /dev/zero and /dev/urandom. */
    MEMORY_DEVICES = 1,
    MOST_FILES = 4096,
};

typedef struct { const char *bytes; Py_ssize_t size; } Bytes;

typedef struct {
    /* Arrays of int64: what the copy keeps, the threads to wait for, and the ints that it zeroes. */
    Bytes descriptors, addresses, threads, flags;
    /* Classic BPF. Under the first, `fork` returns 0 and makes no process. */
    Bytes first_filter, last_filter;
    /* A descriptor whose link begins so stays readable, even if it was open for writing. */
    const char *readable;
    int runs_hooks;
    double quiet_s, patience_s;
} Plan;

static size_t count(Bytes array) { return array.size / sizeof(int64_t); }

static int64_t item(Bytes array, size_t at) { return ((const int64_t *)array.bytes)[at]; }

static bool has(Bytes array, int64_t value) {
    for (size_t at = 0; at < count(array); at++)
        if (item(array, at) == value) return true;
    return false;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* ---- In the copy ---- */

/* The inodes of the regular files that the original has open. */
static int64_t open_files[MOST_FILES];
static size_t open_file_count;

/* A descriptor of the same file with a position and locks of its own, or -1. */
static int open_again(int folder, const char *name, int number, const char *readable) {
    struct stat file;
    char link[64] = "";
    int flags = fcntl(number, F_GETFL);
    if (flags & O_PATH || fstat(number, &file) || !S_ISREG(file.st_mode)) return -1;
    if (open_file_count < MOST_FILES) open_files[open_file_count++] = file.st_ino;
    if (flags & O_ACCMODE && (readlinkat(folder, name, link, sizeof link - 1) < 0
                              || strncmp(link, readable, strlen(readable))))
        return -1;
    off_t position = lseek(number, 0, SEEK_CUR);  /* A namespace's has none. */
    int own = position < 0 ? -1 : openat(folder, name, O_RDONLY);
    if (own >= 0) lseek(own, position, SEEK_SET);
    return own;
}

/* A file that is only read is opened again. All else leads nowhere. */
static bool detach_files(const Plan *plan, int report) {
    static char entries[1 << 14] __attribute__((aligned(8)));
    int nowhere = open("/dev/null", O_RDWR), folder = open("/proc/self/fd", O_RDONLY);
    if (nowhere < 0 || folder < 0) return false;
    long size;
    while ((size = syscall(SYS_getdents64, folder, entries, sizeof entries)) > 0)
        for (long at = 0; at < size; at += ((struct dirent64 *)(entries + at))->d_reclen) {
            const char *name = ((struct dirent64 *)(entries + at))->d_name;
            int number = atoi(name);
            bool is_ours = number == nowhere || number == folder || number == report;
            if (*name == '.' || is_ours || has(plan->descriptors, number)) continue;
            int own = open_again(folder, name, number, plan->readable);
            if (dup2(own < 0 ? nowhere : own, number) < 0) return false;
            if (own >= 0) close(own);
        }
    close(folder), close(nowhere);
    return size == 0;
}

/* A mapping keeps alive the descriptor that it was made from, and so that descriptor's lock. */
static bool map_again(char *start, size_t size, const char *path, ino_t inode, off_t offset) {
    struct stat file;
    Bytes inodes = {(const char *)open_files, open_file_count * sizeof(int64_t)};
    if (!has(inodes, inode) || stat(path, &file) || file.st_ino != inode) return true;
    int own = open(path, O_RDONLY);
    if (own < 0) return true;
    bool is_mapped = mmap(start, size, PROT_READ, MAP_SHARED | MAP_FIXED, own, offset) == start;
    close(own);
    return is_mapped;
}

/* A line of /proc/self/maps reads "start-stop rights offset device inode path". */
static bool detach_mapping(const Plan *plan, char *line) {
    static char content[SMALL_BYTES];
    char *start = (char *)strtoul(line, &line, 16);
    size_t size = (char *)strtoul(line + 1, &line, 16) - start;
    const char *rights = line + 1;
    if (rights[3] != 's' || has(plan->addresses, (int64_t)start)) return true;
    off_t offset = strtoul(rights + 4, &line, 16);
    ino_t inode = strtoul(strchr(line + 1, ' '), &line, 10);
    const char *path = line + strspn(line, " ");
    if (rights[1] == 'w' && mprotect(start, size, PROT_READ)) return false;
    if (rights[1] != 'w' || size > SMALL_BYTES || strncmp(path, "/dev/", 5))
        return rights[0] != 'r' || rights[2] == 'x' || map_again(start, size, path, inode, offset);
    memcpy(content, start, size);
    int own = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    if (mmap(start, size, PROT_READ | PROT_WRITE, own, -1, 0) != start) return false;
    memcpy(start, content, size);
    return true;
}

/* A write to a mapped file, or to much that other processes see, then ends the copy. */
static bool detach_shared_memory(const Plan *plan) {
    static char text[1 << 15];
    int maps = open("/proc/self/maps", O_RDONLY);
    ssize_t held = 0, got;
    while ((got = read(maps, text + held, sizeof text - held)) > 0) {
        char *line = text, *end = text + held + got;
        for (char *stop; (stop = memchr(line, '\n', end - line)); line = stop + 1) {
            *stop = 0;
            if (!detach_mapping(plan, line)) return false;
        }
        memmove(text, line, held = end - line);
    }
    close(maps);
    return got == 0 && held == 0;
}

/* The filter cannot see a file's type, so it sends each `openat` here. Whoever reads a named pipe
 * or a terminal takes its data from others. */
static void open_if_harmless(int number, siginfo_t *details, void *context) {
    if (details->si_code <= 0) return;  /* A process sent this. */
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    const char *path = (const char *)registers[REG_RSI];
    int earlier = errno, folder = registers[REG_RDI], flags = registers[REG_RDX];
    struct stat file;
    long result = fstatat(folder, path, &file, 0);
    if (!result) {
        bool is_harmless = S_ISREG(file.st_mode) || S_ISDIR(file.st_mode)
            || (S_ISCHR(file.st_mode) && major(file.st_rdev) == MEMORY_DEVICES);
        errno = EACCES;
        result = !is_harmless ? -1 : syscall(SYS_openat, folder, path, flags, 0, CHECKED);
    }
    registers[REG_RAX] = result < 0 ? -errno : result;
    errno = earlier;
}

static bool filter_system_calls(Bytes code) {
    struct sock_fprog program = {code.size / sizeof(struct sock_filter), (void *)code.bytes};
    return !syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
}

static bool contain(const Plan *plan, pid_t parent, int report) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) || getppid() != parent) return false;
    /* Unlike 0, a limit of one byte also keeps a core from being piped to a program. */
    struct rlimit core;
    if (getrlimit(RLIMIT_CORE, &core)) return false;
    core.rlim_cur = core.rlim_max = core.rlim_max > 0;
    if (setrlimit(RLIMIT_CORE, &core) || !detach_files(plan, report)) return false;
    /* If memory runs out, the copy is the one to go. Not every kernel has this file. */
    int score = open("/proc/self/oom_score_adj", O_WRONLY);
    if (score >= 0) (void)!write(score, "1000", 4), close(score);
    struct sigaction trap = {.sa_sigaction = open_if_harmless, .sa_flags = SA_SIGINFO};
    sigfillset(&trap.sa_mask);
    return detach_shared_memory(plan) && !sigaction(SIGSYS, &trap, NULL)
        && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && filter_system_calls(plan->first_filter);
}

static void begin_copy(const Plan *plan, pid_t parent, const int report[2], sigset_t *mask) {
    close(report[0]);
    if (!contain(plan, parent, report[1]) || write(report[1], "!", 1) != 1) _exit(1);
    close(report[1]);
    /* From here on, other code may run. */
    sigdelset(mask, SIGSYS);
    pthread_sigmask(SIG_SETMASK, mask, NULL);
    for (size_t at = 0; at < count(plan->flags); at++) *(int *)item(plan->flags, at) = 0;
    /* Only glibc's `fork` runs the hooks of native libraries. Here it finds itself in the child. */
    if ((plan->runs_hooks && fork()) || !filter_system_calls(plan->last_filter)) _exit(1);
    PyGC_Disable();  /* Until the original's garbage has been frozen. */
    PyOS_AfterFork_Child();
}

/* ---- In the original ---- */

static bool is_busy(int64_t thread) {
    char text[128];
    snprintf(text, sizeof text, "/proc/self/task/%ld/stat", (long)thread);
    int file = open(text, O_RDONLY | O_CLOEXEC);
    if (file < 0) return false;
    ssize_t size = read(file, text, sizeof text - 1);
    close(file);
    if (size <= 0) return false;
    text[size] = 0;
    const char *name_end = strrchr(text, ')');
    return !name_end || name_end[2] != 'S';
}

/* A library's lock that another thread held would stay taken in the copy. Each of Python's threads
 * comes to wait for the interpreter's lock as it leaves a library. */
static bool others_sleep_soon(const Plan *plan) {
    double deadline = now() + plan->quiet_s;
    for (size_t at = 0; at < count(plan->threads); at++)
        while (is_busy(item(plan->threads, at))) {
            if (now() > deadline) return false;
            usleep(200);
        }
    return true;
}

static bool is_contained_soon(const Plan *plan, int report) {
    struct pollfd heard = {report, POLLIN, 0};
    char word;
    for (double left, deadline = now() + plan->patience_s; (left = deadline - now()) > 0;)
        if (poll(&heard, 1, 1 + 1000 * left) > 0) return read(report, &word, 1) == 1;
    return false;
}

/* The copy's id, or -1, and what went wrong. The interpreter's lock is kept throughout, so no
 * thread of the script's meets a lock or a port that only the copy still holds. */
static pid_t make_copy(const Plan *plan, const char **trouble) {
    int report[2], *own_id = NULL;
    if (!others_sleep_soon(plan))
        return *trouble = "another of the script's threads is busy in native code", -1;
    if (pipe2(report, O_CLOEXEC)) return *trouble = strerror(errno), -1;
    prctl(PR_GET_TID_ADDRESS, &own_id);  /* Where glibc keeps this thread's number. */
    sigset_t all, mask;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &mask);
    pid_t parent = getpid(), copy = syscall(SYS_clone, AS_A_FORK, NULL, NULL, own_id, NULL);
    if (!copy) return begin_copy(plan, parent, report, &mask), 0;
    if (copy < 0) *trouble = strerror(errno);
    close(report[1]);
    if (copy > 0 && !is_contained_soon(plan, report[0])) {
        kill(copy, SIGKILL);
        *trouble = "the copy of the process could not be contained";
    }
    close(report[0]);
    pthread_sigmask(SIG_SETMASK, &mask, NULL);
    return copy;
}

static PyObject *fork_contained(PyObject *module, PyObject *arguments) {
    Plan plan;
    const char *trouble = "";
#define BYTES(name) &plan.name.bytes, &plan.name.size
    if (!PyArg_ParseTuple(
            arguments, "y#y#y#y#y#y#spdd", BYTES(descriptors), BYTES(addresses), BYTES(threads),
            BYTES(flags), BYTES(first_filter), BYTES(last_filter), &plan.readable,
            &plan.runs_hooks, &plan.quiet_s, &plan.patience_s))
        return NULL;
    PyOS_BeforeFork();
    pid_t copy = make_copy(&plan, &trouble);
    if (copy) PyOS_AfterFork_Parent();
    return Py_BuildValue("is", copy, trouble);
}

static PyObject *has_seccomp(PyObject *module, PyObject *nothing) {
    /* A kernel that takes filters gets as far as the one that is not there. */
    syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, NULL);
    return PyBool_FromLong(errno == EFAULT);
}

/* ---- Signals ---- */

/* Only the main thread holds signals back. Blocking them there would not do, as Python also runs
 * its handler there for a signal that another thread took. */
static struct sigaction actions[NSIG];
static atomic_bool is_noted[NSIG], is_holding;
static pid_t holder;

static void pass_on(int number) {
    if (atomic_exchange(&is_noted[number], false)) kill(getpid(), number);
}

static void note(int number) {
    int earlier = errno;
    bool is_inherited = getpid() != holder;  /* Another thread has forked meanwhile. */
    if (is_inherited) sigaction(number, &actions[number], NULL);
    is_noted[number] = true;
    if (is_inherited || !is_holding) pass_on(number);
    errno = earlier;
}

static void hold(int number) {
    struct sigaction action;
    if (sigaction(number, NULL, &action)) return;
    void (*handler)(int) = action.sa_handler;
    if (handler == SIG_DFL || handler == SIG_IGN || handler == note) return;
    actions[number] = action;
    action.sa_handler = note, action.sa_flags &= ~(SA_SIGINFO | SA_RESETHAND);
    sigaction(number, &action, NULL);
}

static void release(int number) {
    struct sigaction action;
    if (!sigaction(number, NULL, &action) && action.sa_handler == note)
        sigaction(number, &actions[number], NULL);
}

static PyObject *call_holding_signals(PyObject *module, PyObject *arguments) {
    const unsigned char *numbers;
    Py_ssize_t size;
    PyObject *work;
    if (!PyArg_ParseTuple(arguments, "y#O", &numbers, &size, &work)) return NULL;
    if (!size || (is_holding && holder == getpid())) return PyObject_CallNoArgs(work);
    holder = getpid(), is_holding = true;
    for (Py_ssize_t at = 0; at < size; at++) hold(numbers[at]);
    PyObject *result = PyErr_CheckSignals() ? NULL : PyObject_CallNoArgs(work);
    for (Py_ssize_t at = 0; at < size; at++) release(numbers[at]);
    is_holding = false;
    for (int number = 1; number < NSIG; number++) pass_on(number);
    return result;
}

/* ---- A library's thread-local variables ---- */

typedef struct { size_t module, offset; } TlsIndex;
typedef struct { size_t module; const char *image; size_t given, size; } TlsBlock;
extern void *__tls_get_addr(TlsIndex *index);

static int find_block(struct dl_phdr_info *library, size_t size, void *wanted) {
    TlsBlock *block = wanted;
    if (library->dlpi_tls_modid != block->module) return 0;
    const ElfW(Phdr) *it = library->dlpi_phdr, *end = it + library->dlpi_phnum;
    for (; it < end; it++)
        if (it->p_type == PT_TLS) {
            block->image = (const char *)(library->dlpi_addr + it->p_vaddr);
            block->given = it->p_filesz, block->size = it->p_memsz;
        }
    return 1;
}

static PyObject *reset_thread_locals(PyObject *module, PyObject *handle) {
    TlsBlock block = {0};
    void *library = PyLong_AsVoidPtr(handle);
    if (!library) return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "no library");
    if (!dlinfo(library, RTLD_DI_TLS_MODID, &block.module) && block.module)
        dl_iterate_phdr(find_block, &block);
    if (block.size) {
        char *own = __tls_get_addr(&(TlsIndex){block.module, 0});
        memset(own, 0, block.size);
        memcpy(own, block.image, block.given);
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"fork_contained", fork_contained, METH_VARARGS, "The copy's id, 0 or -1, and what went wrong."},
    {"has_seccomp", has_seccomp, METH_NOARGS, "Whether this process may filter system calls."},
    {"call_holding_signals", call_holding_signals, METH_VARARGS, "They arrive after the call."},
    {"reset_thread_locals", reset_thread_locals, METH_O, "A library takes this thread for new."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_containment", .m_methods = methods};

PyMODINIT_FUNC PyInit__containment(void) { return PyModule_Create(&definition); }
