/* Reads or writes a page of small files without the GIL. files.py redoes by itself any file that fails here. */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { MOST_FILES = 64 };

typedef struct {
    const char *place, *draft;
    char *content;
    Py_ssize_t size;
    int descriptor, done;
} File;

static Py_ssize_t count_of(PyObject *page) {
    const Py_ssize_t count = PyTuple_Size(page);
    if (count <= MOST_FILES) return count;
    PyErr_SetString(PyExc_ValueError, "too many files for one page");
    return -1;
}

static int write_file(const File *file) {
    const int descriptor = open(file->draft, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
    if (descriptor < 0) return 0;
    const int whole = write(descriptor, file->content, file->size) == file->size;
    if (close(descriptor) == 0 && whole && access(file->place, F_OK) != 0 && errno == ENOENT &&
        rename(file->draft, file->place) == 0)
        return 1;
    unlink(file->draft);
    return 0;
}

static PyObject *write_page(PyObject *module, PyObject *page) {
    File files[MOST_FILES];
    const Py_ssize_t count = count_of(page);
    if (count < 0) return NULL;
    for (Py_ssize_t i = 0; i < count; i++) {
        File *file = &files[i];
        if (!PyArg_Parse(PyTuple_GetItem(page, i), "(yyy#)", &file->draft, &file->place, &file->content, &file->size))
            return NULL;
    }
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) files[i].done = write_file(&files[i]);
    Py_END_ALLOW_THREADS
    PyObject *results = PyList_New(count);
    for (Py_ssize_t i = 0; results && i < count; i++) PyList_SetItem(results, i, PyBool_FromLong(files[i].done));
    return results;
}

static int read_file(File *file, Py_ssize_t limit) {
    struct stat status;
    file->descriptor = open(file->place, O_RDONLY | O_CLOEXEC);
    if (file->descriptor < 0 || fstat(file->descriptor, &status) != 0 || status.st_size > limit) return 0;
    file->size = status.st_size;
    file->content = malloc(file->size + 1);
    return file->content && read(file->descriptor, file->content, file->size + 1) == file->size;
}

/* A failed sync is never tried again: the system reports it once, and would then call the file clean. */
static int sync_files(File *files, Py_ssize_t count) {
#ifdef POSIX_FADV_DONTNEED
    /* This starts writing each one out, so that the first sync commits them all. */
    for (Py_ssize_t i = 0; i < count; i++)
        if (files[i].done) posix_fadvise(files[i].descriptor, 0, 0, POSIX_FADV_DONTNEED);
#endif
    for (Py_ssize_t i = 0; i < count; i++)
        if (files[i].done && fsync(files[i].descriptor) != 0) return errno;
    return 0;
}

static PyObject *read_page(PyObject *module, PyObject *arguments) {
    File files[MOST_FILES] = {0};
    PyObject *page;
    Py_ssize_t limit;
    int sync, error = 0;
    if (!PyArg_ParseTuple(arguments, "Onp", &page, &limit, &sync)) return NULL;
    const Py_ssize_t count = count_of(page);
    if (count < 0) return NULL;
    for (Py_ssize_t i = 0; i < count; i++)
        if (!PyArg_Parse(PyTuple_GetItem(page, i), "y", &files[i].place)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) files[i].done = read_file(&files[i], limit);
    if (sync) error = sync_files(files, count);
    for (Py_ssize_t i = 0; i < count; i++)
        if (files[i].descriptor >= 0) close(files[i].descriptor);
    Py_END_ALLOW_THREADS
    errno = error;
    PyObject *results = error ? PyErr_SetFromErrno(PyExc_OSError) : PyList_New(count);
    for (Py_ssize_t i = 0; i < count; i++) {
        const File *file = &files[i];
        if (results) {
            PyObject *item = file->done ? PyBytes_FromStringAndSize(file->content, file->size) : Py_NewRef(Py_None);
            if (item) PyList_SetItem(results, i, item);
            else Py_CLEAR(results);
        }
        free(file->content);
    }
    return results;
}

static PyMethodDef methods[] = {
    {"write", write_page, METH_O, "For each (draft, place, content), whether it took a place that was free."},
    {"read", read_page, METH_VARARGS, "(places, limit, sync): each content, or None if it is not to be had."},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pages(void) { return PyModule_Create(&definition); }
