/* A thread that answers probes at a listener while Python does not. It runs no Python. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

/* Python has so long to take a caller, and then the caller to say something. */
enum { STALL_MS = 250, CALLER_MS = 250 };

/* As the interpreter's lock is the whole process's, so are these. */
static atomic_uint turns;
static atomic_char answer = 's';

struct standin {
    int listener, back;
    pthread_t thread;
};

static int stirs(int descriptor, int milliseconds) {
    struct pollfd one = {descriptor, POLLIN, 0};
    return poll(&one, 1, milliseconds) > 0;
}

static void pass_back(int back, int caller) {
    char byte = 0;
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof caller)]; } control = {0};
    struct iovec data = {&byte, 1};
    struct msghdr message = {
        .msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    control.header = (struct cmsghdr){
        .cmsg_len = CMSG_LEN(sizeof caller), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(&control.header), &caller, sizeof caller);
    sendmsg(back, &message, MSG_DONTWAIT | MSG_NOSIGNAL);  /* If hundreds wait, it must call again. */
}

/* A probe hangs up without a word. Any other caller is Python's. */
static void attend(const struct standin *self, int caller) {
    char byte;
    if (stirs(caller, CALLER_MS) && !recv(caller, &byte, 1, MSG_PEEK | MSG_DONTWAIT)) {
        byte = answer;
        send(caller, &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    } else
        pass_back(self->back, caller);
    close(caller);
}

/* It ends once the other end of `back` is shut. */
static void *run(void *argument) {
    const struct standin *self = argument;
    struct pollfd both[] = {{self->listener, POLLIN, 0}, {self->back, POLLIN, 0}};
    for (unsigned stalled_at = turns - 1;;) {
        if (poll(both, 2, -1) < 0 && errno == EINTR) continue;
        if (both[1].revents || both[0].revents != POLLIN) return NULL;
        if (turns != stalled_at) {
            unsigned seen = turns;
            if (stirs(self->back, STALL_MS)) return NULL;
            if (turns != seen) continue;
            stalled_at = seen;
        }
        int caller = accept4(self->listener, NULL, NULL, SOCK_CLOEXEC | SOCK_NONBLOCK);
        if (caller >= 0)
            attend(self, caller);
        else  /* As for lack of descriptors. It waits before it tries again. */
            stalled_at = turns - 1;
    }
}

static PyObject *start(PyObject *module, PyObject *arguments) {
    int listener, back;
    if (!PyArg_ParseTuple(arguments, "ii", &listener, &back)) return NULL;
    struct standin *self = malloc(sizeof *self);
    if (!self) return PyErr_NoMemory();
    *self = (struct standin){.listener = listener, .back = back};
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&self->thread, NULL, run, self);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (!error) return PyLong_FromVoidPtr(self);
    free(self);
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *join(PyObject *module, PyObject *handle) {
    struct standin *self = PyLong_AsVoidPtr(handle);
    if (!self) return NULL;
    Py_BEGIN_ALLOW_THREADS
    pthread_join(self->thread, NULL);
    Py_END_ALLOW_THREADS
    free(self);
    Py_RETURN_NONE;
}

static PyObject *note_turn(PyObject *module, PyObject *nothing) {
    turns++;
    Py_RETURN_NONE;
}

static PyObject *set_answer(PyObject *module, PyObject *arguments) {
    char byte;
    if (!PyArg_ParseTuple(arguments, "c", &byte)) return NULL;
    answer = byte;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"start", start, METH_VARARGS, "start(listener, back) -> handle"},
    {"join", join, METH_O, "join(handle), once the other end of `back` is shut"},
    {"note_turn", note_turn, METH_NOARGS, "note_turn(), as Python takes callers"},
    {"set_answer", set_answer, METH_VARARGS, "set_answer(byte)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_standin", .m_methods = methods};

PyMODINIT_FUNC PyInit__standin(void) { return PyModule_Create(&definition); }
