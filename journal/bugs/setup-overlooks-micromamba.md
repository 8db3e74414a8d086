# `setup.sh` used conda-forge's etcd only if three installers were all present

Found by a model reviewer of outside assumptions. It had no script.

**How it showed.** With micromamba alone it took Debian's etcd, and with neither apt nor dnf it would have failed.

**Cause.** `type -P` with three names fails if any is missing. **Fix.** It asks for one at a time.

**Test.** `tests/test_setup.py`. **Cost.** None.
