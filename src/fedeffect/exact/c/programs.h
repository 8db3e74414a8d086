/* The binding of `evaluate`, which takes the number of rows, the steps, and then any number of arrays. */

static int read_lines(const Py_buffer *array, Lines *lines) {
    const char *type = "dqihbB?";
    while (*type && !has_type(array, *type)) type++;
    if (!*type || array->ndim != 2) return 0;
    *lines = (Lines){array->buf, array->shape[0], array->shape[1], array->strides[0], array->itemsize, *type, array->readonly};
    return lines->stride % lines->size == 0 && (lines->length < 2 || array->strides[1] == lines->size);
}

static int is_sound(const Step *step, const Lines *array, Size rows) {
    if (step->op > LOG) return step->op <= WHERE && !step->line;
    if (step->line < 0 || step->line >= array->lines || (step->op >= STORE && step->op <= BINCOUNT && array->is_fixed)) return 0;
    if (step->op == LOAD || step->op == STORE) return array->length == rows;
    if (array->length != 1 || (array->lines > 1 && array->stride != 8) || array->type != (step->op == SUM ? 'q' : 'd')) return 0;
    const double length = step->op >= EXP ? ((const double *)array->at)[step->line] : 0; /* of a series, after ln 2 */
    return step->op >= CONSTANT && (step->op < EXP || (length >= 3 && length < array->lines - step->line));
}

static Status checked_evaluate(const Step *steps, Size length, const Lines *arrays, Size count, Size rows) {
    Size constants = 0, room = 1;
    while (constants < length && steps[constants].op == CONSTANT) constants++;
    for (const Step *step = steps; step < steps + length; step++) {
        const int is_placed = step < steps + constants ? step->to == step - steps : step->op != CONSTANT && step->to >= constants;
        if (!is_placed || !all_below(&step->to, 1, length) || !all_below(step->operands, 3, length) ||
            !all_below(&step->array, 1, count) || !is_sound(step, arrays + step->array, rows))
            return OUT_OF_RANGE;
        if (step->to >= room) room = step->to + 1;
        if (!all_below(step->operands, 3, room)) return OUT_OF_RANGE;
    }
    return kernels->evaluate(steps, length, constants, room, arrays, rows);
}

static PyObject *py_evaluate(PyObject *module, PyObject *arguments) {
    enum { MOST = 64 };
    Py_buffer buffers[MOST];
    Lines lines[MOST];
    const Size count = PyTuple_Size(arguments) - 1;
    if (count < 2 || count > MOST) return PyErr_Format(PyExc_ValueError, "a program takes 1 to %d arrays", MOST - 1);
    const Size rows = PyLong_AsSsize_t(PyTuple_GetItem(arguments, 0));
    Size held = 0;
    while (!PyErr_Occurred() && held < count &&
           !PyObject_GetBuffer(PyTuple_GetItem(arguments, held + 1), buffers + held, PyBUF_RECORDS_RO)) {
        if (!read_lines(buffers + held, lines + held) ||
            (!held && (lines->type != 'i' || lines->length != 7 || !PyBuffer_IsContiguous(buffers, 'C'))))
            PyErr_Format(PyExc_ValueError, "array %zd of a program has the wrong type, shape or layout", held);
        held++;
    }
    if (!PyErr_Occurred()) {
        PyThreadState *thread = rows < LONG_CALL / 8 ? NULL : PyEval_SaveThread();
        const Status status = checked_evaluate((const Step *)lines->at, lines->lines, lines + 1, count - 1, rows);
        if (thread) PyEval_RestoreThread(thread);
        raise_for(status);
    }
    while (held) PyBuffer_Release(buffers + --held);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
