#!/usr/bin/env bash
# Installs fedeffect into .venv and etcd beside it, then runs the fedeffect command that is given.
#   ./setup.sh demo
set -euo pipefail
root=$(cd "$(dirname "$0")" && pwd)
venv=$root/.venv

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }
apt_install() { as_root apt-get update -qq && as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "$@"; }

has_compiler() {
  command -v cc >/dev/null && [ -e "$(python3 -c 'import sysconfig; print(sysconfig.get_path("include"))')/Python.h" ]
}

has_etcd() {
  python -c 'from fedeffect.ledger.etcd_process import checked_etcd; checked_etcd()' 2>/dev/null
}

# Installing Debian's package would start a system service, so only its program is unpacked.
unpack_etcd() (
  mkdir -p "$root/.tools" && cd "$root/.tools"
  apt-get download -qq etcd-server || { as_root apt-get update -qq && apt-get download -qq etcd-server; }
  dpkg-deb --extract etcd-server_*.deb debian
  rm etcd-server_*.deb
  ln -sf "$PWD/debian/usr/bin/etcd" "$venv/bin/etcd"
)

install_etcd() {
  local conda
  if conda=$(type -P micromamba || type -P mamba || type -P conda); then
    "$conda" create -q -y -p "$root/.tools" --override-channels -c conda-forge etcd
    ln -sf "$root/.tools/bin/etcd" "$venv/bin/etcd"
  elif command -v apt-get >/dev/null; then
    unpack_etcd
  elif command -v dnf >/dev/null; then
    as_root dnf install -y etcd  # this enables no service
  fi
  has_etcd || { echo "Put etcd 3.4.16 or later on the PATH, and run this again." && return 1; }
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
  has_etcd || install_etcd
} >&2

[ $# = 0 ] || exec fedeffect "$@"
