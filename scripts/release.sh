#!/usr/bin/env bash
# Builds one release archive per platform, and SHA256SUMS.
#
# usage: scripts/release.sh [OUTPUT_DIRECTORY [OS/ARCH...]]
set -euo pipefail

source_directory=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${1:-$source_directory/dist}
platforms=("${@:2}")
((${#platforms[@]} > 0)) || platforms=(linux/amd64 linux/arm64 darwin/arm64 windows/amd64)
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$source_directory"

# "git causal --help" runs man, which searches the directory man beside each program on PATH.
mkdir -p "$staging_directory/man/man1"
{
  printf '.TH GIT-CAUSAL 1\n.nf\n'
  go run ./cmd/git-causal --help | sed -e 's/\\/\\e/g' -e 's/^/\\\&/'
} >"$staging_directory/man/man1/git-causal.1"

archives=()
for platform in "${platforms[@]}"; do
  name=causal-${platform/\//-}
  programs=(./cmd/git-causal)
  [[ $platform == windows/* ]] || programs+=(./cmd/causald ./cmd/causal-bench)
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -ldflags='-s -w' -o "$staging_directory/$name/" "${programs[@]}"
  cp -R README.md CHANGELOG.md docs deploy "$staging_directory/man" "$staging_directory/$name/"
  mkdir -p "$staging_directory/$name/editors/blender/causal"
  cp editors/blender/causal/*.py "$staging_directory/$name/editors/blender/causal/"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
  echo "$output_directory/$name.tar.gz"
done
cd "$output_directory"
shasum -a 256 "${archives[@]}" >SHA256SUMS
