# A NumPy value in a study raised a bare TypeError

A lead of the clients.

- **Found by.** A tester.
- **How it showed.** `client.submit` and `client.series.submit` failed on a seed of `np.int64`, or on covariates given as `frame.columns`.
- **Cause.** The dictionary went to msgspec as it was, and msgspec knows only the built-in types.
- **Fix.** Both calls pass it through `client/documents.py`, which gives such values as plain ones. Any other type is a `StudyError` that names the key. So is a NumPy duration, which may turn into a number with no unit.
- **Test.** `tests/client/test_documents.py`.
