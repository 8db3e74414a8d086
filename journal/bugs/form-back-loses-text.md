# Back emptied the form

L9.

- **Found by.** The list of known bugs.
- **How it showed.** Criteria were gone after a look at Sites.
- **Cause.** `autocomplete="off"` tells a browser not to restore a form.
- **Fix.** It is removed. Only Chromium was tried.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_back_keeps_what_was_typed`.
