/* Sends a signal to a pipe in place of its handler. Any thread may ask for that. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <signal.h>
#include <unistd.h>

static struct sigaction actions[NSIG];
static volatile sig_atomic_t pipe_end, owner;

static void write_number(int number) {
    int earlier = errno;
    unsigned char byte = number;
    if (getpid() == owner)
        (void)!write(pipe_end, &byte, 1);
    else  /* In a child that was forked with no hook. */
        sigaction(number, &actions[number], NULL), raise(number);
    errno = earlier;
}

/* Also checks the number. */
static int read_action(int number, struct sigaction *action) {
    if (!sigaction(number, NULL, action)) return 1;
    PyErr_SetFromErrno(PyExc_OSError);
    return 0;
}

static PyObject *divert(PyObject *module, PyObject *arguments) {
    int number, descriptor;
    struct sigaction theirs, ours = {.sa_handler = write_number, .sa_flags = SA_RESTART};
    if (!PyArg_ParseTuple(arguments, "ii", &number, &descriptor) || !read_action(number, &theirs))
        return NULL;
    pipe_end = descriptor, owner = getpid();
    if (theirs.sa_handler != SIG_IGN && theirs.sa_handler != write_number) {
        actions[number] = theirs;
        sigaction(number, &ours, NULL);
    }
    Py_RETURN_NONE;
}

static PyObject *restore(PyObject *module, PyObject *arguments) {
    int number;
    struct sigaction present;
    if (!PyArg_ParseTuple(arguments, "i", &number) || !read_action(number, &present)) return NULL;
    if (present.sa_handler == write_number) sigaction(number, &actions[number], NULL);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"divert", divert, METH_VARARGS, "divert(number, descriptor), unless it is ignored"},
    {"restore", restore, METH_VARARGS, "restore(number), unless it has been given a new handler"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_diversion", .m_methods = methods};

PyMODINIT_FUNC PyInit__diversion(void) { return PyModule_Create(&definition); }
