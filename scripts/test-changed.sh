#!/usr/bin/env bash
# Runs the unit tests of the packages with a file that differs from the revision $1, and type-checks such packages
# under test/. The default revision is the upstream branch, or else main.
set -euo pipefail
cd "$(dirname "$0")/.."
base=${1:-$(git rev-parse --verify --quiet '@{upstream}' 2>/dev/null || echo main)}
merge_base=$(git merge-base HEAD "$base")

# Prints the nearest package of each changed file under the given directories, so test data and embedded files count.
list_changed_packages() {
	{ git diff --name-only "$merge_base" -- "$@" && git ls-files --others --exclude-standard -- "$@"; } |
		while read -r path; do
			until [[ $path == . ]] || compgen -G "$path/*.go" >/dev/null; do path=$(dirname "$path"); done
			[[ $path == . ]] || echo "./$path"
		done | sort -u
}

list_changed_packages cmd internal | xargs -r go test -parallel 8
list_changed_packages test | xargs -r go vet -tags longtests,replay
