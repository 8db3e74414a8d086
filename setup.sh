#!/usr/bin/env bash
# Installs fedeffect into .venv, then runs the fedeffect command that is given.
#   ./setup.sh demo
set -euo pipefail
root=$(cd "$(dirname "$0")" && pwd)
venv=$root/.venv

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }
apt_install() { as_root apt-get update -qq && as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "$@"; }

has_compiler() {
  command -v cc >/dev/null && [ -e "$(python3 -c 'import sysconfig; print(sysconfig.get_path("include"))')/Python.h" ]
}

{
  python3 -c 'import sys; sys.exit("fedeffect needs Python 3.11 or later." if sys.version_info < (3, 11) else 0)'
  python3 -c 'import ensurepip' 2>/dev/null || apt_install python3-venv
  has_compiler || apt_install gcc python3-dev || echo "With no C compiler, fedeffect uses NumPy's slower kernels."
  [ -x "$venv/bin/pip" ] || python3 -m venv "$venv"
  export PATH=$venv/bin:$PATH
  echo "Installing fedeffect into $venv"
  pip install -q --disable-pip-version-check -e "$root${EXTRAS:+[$EXTRAS]}"
  python -m compileall -q "$root/src"
} >&2

[ $# = 0 ] || exec fedeffect "$@"
