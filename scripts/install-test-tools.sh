#!/usr/bin/env bash
# Installs Debian's or conda-forge's builds of the programs that the client tests run, unless they are on PATH.
# Outside CI, a test whose program could not be installed is skipped with a message.
set -uo pipefail
tools="$(cd "$(dirname "$0")/.." && pwd)/.tools"
mkdir -p "$tools/bin"
cd "$tools" || exit
PATH="$tools/bin:$PATH"

update_index() { [[ $EUID != 0 ]] || apt-get update -qq; }

# Unpacking needs no root, and starts no service.
unpack_package() { apt-get download -qq "$1" && dpkg -x "$1"_*.deb debian && rm "$1"_*.deb && ln -sf "$tools"/debian/usr/bin/* bin/; }

install_package() { [[ $EUID == 0 ]] && apt-get install -qq --yes --no-install-recommends "$1"; }

# Arguments: the installing function, and the name of both the program and its package.
ensure_program() {
	command -v "$2" >/dev/null || { update_index && "$1" "$2"; } || echo "$2 is not installed" >&2
}

ensure_program unpack_package prometheus
ensure_program unpack_package promtool # A separate package from Debian 13 on.
ensure_program install_package npm
ensure_program install_package chromium
ensure_program install_package curl
ensure_program install_package jq

# Debian has no SeaweedFS.
command -v weed >/dev/null ||
	{ micromamba create --quiet --yes --prefix "$tools/seaweedfs" --channel conda-forge seaweedfs=4.18 && ln -sf "$tools/seaweedfs/bin/weed" bin/; } ||
	echo "weed is not installed" >&2

# Nor has it Helm or Kubernetes' API server.
{ command -v helm && command -v kube-apiserver; } >/dev/null ||
	{ micromamba create --quiet --yes --prefix "$tools/kubernetes" --channel conda-forge kubernetes-helm=4.2.0 kubernetes-server=1.34.3 &&
		ln -sf "$tools"/kubernetes/bin/{helm,kube-apiserver} bin/; } ||
	echo "helm and kube-apiserver are not installed" >&2
