# A damaged key or certificate gave a traceback, and stopped the enrolling that would mend it

A lead from a model tester, with `enrol request` on a certificate of binary bytes.

- **How it showed.** A `UnicodeDecodeError` or the library's `ValueError`, or an error of TLS that named no file.
- **Cause.** Each reader of such a file parsed it by itself.
- **Fix.** `read_certificate` and `read_key` name the damaged file, in homes and in the authority. Enrolling passes over one, and a damaged grant is refused before it replaces anything.
- **Tests.** `tests/identity/test_damaged_files.py`. None of 57 pairs of a damaged file and a command gave a traceback.
- **Cost.** `enrol request` cannot check whose home it is while the certificate is damaged.
