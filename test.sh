#!/usr/bin/env bash
# Runs the tests, after installing the test tools if they are missing. Arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")"
[ -x .venv/bin/pytest ] || EXTRAS=dev ./setup.sh
export PATH=$PWD/.venv/bin:$PATH OPENBLAS_NUM_THREADS=1
# Many tests start a network of processes, so each worker gets two cores.
exec pytest -q -n "$((($(nproc) + 1) / 2))" --dist worksteal "$@"
