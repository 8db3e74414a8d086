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
etcd_from_apt() (
  command -v apt-get >/dev/null && mkdir -p "$root/.tools" && cd "$root/.tools" &&
    { apt-get download -qq etcd-server || { as_root apt-get update -qq && apt-get download -qq etcd-server; }; } &&
    dpkg-deb --extract etcd-server_*.deb debian && rm etcd-server_*.deb &&
    ln -sf "$PWD/debian/usr/bin/etcd" "$venv/bin/etcd" && has_etcd
)

etcd_from_dnf() {
  command -v dnf >/dev/null && as_root dnf install -y etcd && has_etcd  # this enables no service
}

etcd_from_conda() {
  local conda
  conda=$(type -P micromamba || type -P mamba || type -P conda) &&
    "$conda" create -q -y -p "$root/.tools/conda" --override-channels -c conda-forge "$1" &&
    ln -sf "$root/.tools/conda/bin/etcd" "$venv/bin/etcd" && has_etcd
}

# etcd's makers no longer support 3.4. Where conda-forge has nothing later, the system's package is the newer.
install_etcd() {
  etcd_from_conda 'etcd>=3.5.3' 2>/dev/null || etcd_from_apt || etcd_from_dnf || etcd_from_conda 'etcd=3.4' ||
    { echo "Put etcd 3.5.3 or later on the PATH, and run this again." && return 1; }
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
