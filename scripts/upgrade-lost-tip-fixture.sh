#!/usr/bin/env bash
# Builds the release at COMMIT, and archives for test/upgrade a backup of it that has lost the tip of the branch props.
# The tokens in the archive are valid only for that archive.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=${1:?usage: scripts/upgrade-lost-tip-fixture.sh COMMIT}
archive=$PWD/test/upgrade/testdata/$commit-lost-tip.tar.gz
scratch=$(mktemp -d)
fixture=$scratch/fixture
manifest=$scratch/cluster/cluster.json
dev_pid=
trap '[[ -z $dev_pid ]] || kill "$dev_pid"; wait; rm -rf "$scratch"' EXIT

mkdir -p "$scratch/source" "$scratch/home" "$fixture"
git archive "$commit" | tar -x -C "$scratch/source"
go build -C "$scratch/source" -buildvcs=false -o "$scratch/bin/" ./cmd/causald ./cmd/git-causal
export PATH=$scratch/bin:$PATH HOME=$scratch/home XDG_CONFIG_HOME='' GIT_CONFIG_NOSYSTEM=1
git lfs install --skip-repo

causald dev --data-dir "$scratch/cluster" --base-port 0 >/dev/null &
dev_pid=$!
# shellcheck disable=SC2016 # The inner shell expands $1.
timeout 60 sh -c 'until [ -f "$1" ]; do sleep 0.1; done' sh "$manifest"
jq .users "$manifest" >"$fixture/tokens.json"

# write_sidecar NAME GUID SCALE
write_sidecar() { printf 'fileFormatVersion: 2\nguid: %032d\nscale: %d\n' "$2" "$3" >"$1.umap.meta"; }

git init --initial-branch main "$scratch/admin"
cd "$scratch/admin"
git remote add origin "$(jq -r '.replicas[0].url' "$manifest" | sed "s|//|//admin:$(jq -r .users.admin "$manifest")@|")/game.git"
git causal setup
printf '%s\n' '*.umap filter=lfs diff=lfs merge=lfs -text lockable' 'Dock.umap.meta lockable' >.gitattributes
guid=1
for name in Harbor Dock Gate Lamp; do
  echo "$name.umap v0" >"$name.umap"
  write_sidecar "$name" $((guid++)) 1
done
git causal submit -m 'Add the first files'

# This branch stays intact. It edits an asset with its sidecar, and then only the sidecar.
git switch --no-track --create lighting origin/main
git causal lock Lamp.umap
echo 'Lamp.umap v1' >Lamp.umap
write_sidecar Lamp 4 2
git causal submit -m 'Edit an asset and its sidecar'
write_sidecar Lamp 4 3
git causal submit -m 'Edit only the sidecar'
causald backup "$fixture/backup" --dev "$scratch/cluster"
intact_packs=$(ls "$fixture"/backup/git/game.git/objects/pack)

git switch --no-track --create props origin/main
git causal lock Dock.umap Gate.umap
echo 'Dock.umap v1' >Dock.umap
git mv Gate.umap Portal.umap
git mv Gate.umap.meta Portal.umap.meta
head -c 900000 /dev/urandom | base64 >table.txt # A snapshot has no pack of this size.
git causal submit -m 'Edit and move assets'
git lfs lock Dock.umap.meta
rm "$fixture"/backup/snapshots/*
causald backup "$fixture/backup" --dev "$scratch/cluster"
for path in "$fixture"/backup/git/game.git/objects/pack/*; do
  [[ $intact_packs == *"${path##*/}"* ]] || rm "$path"
done

tar --sort=name -czf "$archive" --owner 0 --group 0 -C "$fixture" .
echo "wrote $archive"
