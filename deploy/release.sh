#!/usr/bin/env bash
# Builds the release archives of the current commit, and their checksums.
#
#   deploy/release.sh [FOLDER [ARCH...]]     by default: dist amd64 arm64
#
# An archive holds the static binary, the manual and the deployment examples. The same commit and Go
# version give the same bytes.
set -euo pipefail

mkdir -p "${1:-dist}"
out=$(realpath "${1:-dist}")
architectures=("${@:2}")
[ $# -gt 1 ] || architectures=(amd64 arm64)
cd "$(dirname "$0")/.."
version=$(git describe --tags --match 'v*' --always --dirty)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for arch in "${architectures[@]}"; do
  name=wattshed-$version-linux-$arch
  mkdir "$stage/$name"
  git archive HEAD README.md CHANGELOG.md docs deploy ':!*_test.go' ':!deploy/testdata' ':!deploy/release.sh' | tar -x -C "$stage/$name"
  CGO_ENABLED=0 GOOS=linux GOARCH=$arch go build -trimpath -buildvcs=true -ldflags='-s -w' -o "$stage/$name/wattshed" ./cmd/wattshed
  tar --sort=name --owner=0 --group=0 --numeric-owner --mode=go=rX --mtime="@$(git log -1 --format=%ct)" -C "$stage" -czf "$out/$name.tar.gz" "$name"
  echo "$out/$name.tar.gz"
done
cd "$out"
sha256sum "wattshed-$version"-*.tar.gz >SHA256SUMS
