#!/usr/bin/env bash
# Runs the tests, after installing the test tools if they are missing. Arguments go to pytest.
# With --quick, it runs only the short files. docs/tests.md is the guide.
set -euo pipefail
cd "$(dirname "$0")"
[ -x .venv/bin/pytest ] || EXTRAS=dev ./setup.sh
export PATH=$PWD/.venv/bin:$PATH OPENBLAS_NUM_THREADS=1
# Many tests start a network of processes, so each worker gets two cores. tests/durations.py orders them.
suite=(pytest -q -n "$((($(nproc) + 1) / 2))" --dist loadgroup --no-loadscope-reorder)
# A test that limits a pause has its own load, and must not also compete with the rest for processors.
status=5 # pytest's own, for no tests
for selection in "not timed" timed; do
    "${suite[@]}" -m "$selection" "$@" && result=0 || result=$?
    if [ "$result" != 5 ] && [[ $status == [05] ]]; then status=$result; fi
done
exit "$status"
