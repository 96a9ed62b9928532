#!/usr/bin/env bash
# Builds the release at COMMIT, has it write a cluster, a backup and a clone, and
# archives them for test/upgrade with the answers that the release itself gave.
# The tokens in the archive are valid only for that archive; it has no peer keys.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=${1:?usage: scripts/upgrade-fixture.sh COMMIT}
archive=$PWD/test/upgrade/testdata/$commit.tar.gz
scratch=$(mktemp -d)
fixture=$scratch/fixture
dev_pid=
trap '[[ -z $dev_pid ]] || kill "$dev_pid"; wait; rm -rf "$scratch"' EXIT

mkdir -p "$scratch/source" "$scratch/home" "$fixture"
git archive "$commit" | tar -x -C "$scratch/source"
go build -C "$scratch/source" -buildvcs=false -o "$scratch/bin/" ./cmd/causald ./cmd/git-causal
go run ./test/upgrade/testdata/redirector /Game/Crate >"$scratch/redirector"
export PATH=$scratch/bin:$PATH HOME=$scratch/home XDG_CONFIG_HOME='' GIT_CONFIG_NOSYSTEM=1
git lfs install --skip-repo

wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timed out waiting until: $*" >&2 && return 1; }
    sleep 0.1
  done
}

read_manifest() { jq -r "$1" "$fixture/cluster/cluster.json"; }

start_cluster() {
  rm -f "$fixture/cluster/cluster.json"
  causald dev --data-dir "$fixture/cluster" --base-port "$1" >/dev/null &
  dev_pid=$!
  wait_until test -f "$fixture/cluster/cluster.json"
}

stop_cluster() {
  kill "$dev_pid"
  wait "$dev_pid"
  dev_pid=
}

# send_request REPLICA_INDEX PATH
send_request() { curl -fsS -u "admin:$(read_manifest .users.admin)" "$(read_manifest ".replicas[$1].url")$2"; }

has_no_quorum() { [[ $(send_request "$1" /api/v1/status | jq .has_quorum) == false ]]; }

# record_answers FILE writes an object that maps each request's path to its answer.
record_answers() {
  local routes=(/locks /scopes /audit "/branch?name="{main,props,release}) name route
  for name in Harbor Docks Pier Gate Portal Sign Fence Lamp Lantern Crane Tower Mast \
    {props,lighting}/Content/{Box,Crate,Door,Hatch,Wall,Old/Wall,Rock,Bush,Laser,Beam,Well,Fountain}; do
    routes+=("/chain?scope=default&path=$name.umap")
  done
  for route in "${routes[@]}" '/chain?scope=release&path=Harbor.umap'; do
    send_request 0 "/api/v1/repos/game$route" | jq --arg path "/api/v1/repos/game$route" '{($path): .}'
  done | jq -s add >"$1"
}

# create_clone USER REPLICA_INDEX DIRECTORY
create_clone() {
  read_manifest ".users.$1" |
    git causal clone --user "$1" --token-stdin "$(read_manifest ".replicas[$2].url")/game.git" "$3"
}

edit_file() {
  git causal lock --sync "$1"
  echo "$1 $2" >"$1"
  git causal submit -m "Edit $1"
}

# change_files BRANCH MOVED DESTINATION DELETED RETRACTED leaves three kinds of link on a new branch.
change_files() {
  git switch --no-track --create "$1" origin/main
  git causal lock "$2" "$4"
  git mv "$2" "$3"
  git causal submit -m "Move $2"
  git rm "$4"
  git causal submit -m "Delete $4"
  git switch --no-track --create "$1-draft" origin/main
  edit_file "$5" draft
  git causal retract "$5" --reason 'not approved'
  git switch main
}

# move_files PROJECT changes the files in PROJECT/Content. Branch PROJECT-moves gets a move by redirector, by GUID and
# by file name, and two commits that only resemble moves. Branch PROJECT-retracted gets a move that is retracted.
move_files() (
  git switch --no-track --create "$1-moves" origin/main
  cd "$1/Content"
  git causal lock {Box,Door,Wall,Rock,Laser}.umap
  cp "$scratch/redirector" Box.umap
  echo "$1 crate" >Crate.umap
  git causal submit -m 'Move, leaving a redirector'
  git rm Door.umap
  mv Door.umap.meta Hatch.umap.meta
  echo "$1 hatch" >Hatch.umap
  git causal submit -m 'Move, keeping the GUID'
  git rm Wall.umap
  mkdir Old
  echo "$1 wall" >Old/Wall.umap
  git causal submit -m 'Move, keeping the file name'
  git rm Rock.umap
  echo "$1 bush" >Bush.umap
  git causal submit -m 'Delete a file beside an unrelated new one'
  echo "$1 ObjectRedirector /Game/Beam" >Laser.umap
  echo "$1 beam" >Beam.umap
  git causal submit -m 'Mention the redirector class beside a new file'

  git switch --no-track --create "$1-retracted" origin/main
  git causal lock Well.umap
  git mv Well.umap Fountain.umap
  git causal submit -m 'Move the well'
  git causal retract Well.umap --reason 'not approved'
  git switch main
)

# add_unity_assets writes assets with sidecars. Those below Unity/Locked have sidecars with locks of their own.
add_unity_assets() {
  local name guid=100
  echo 'Unity/Locked/*.meta lockable' >>.gitattributes
  mkdir -p Unity/Locked
  for name in Both Setting Contested Carried Held Locked/{Alone,Split}; do
    echo "$name.umap v0" >"Unity/$name.umap"
    printf 'fileFormatVersion: 2\nguid: %032d\nscale: 1\n' $((guid++)) >"Unity/$name.umap.meta"
  done
}

set_scale() { sed -i "s/^scale: .*/scale: $2/" "Unity/$1.umap.meta"; }

# change_sidecars leaves unlanded sidecar edits: beside an edit of the asset, alone, and of one sidecar on two branches.
change_sidecars() {
  git switch --no-track --create sidecars origin/main
  git causal lock Unity/{Both,Carried}.umap
  echo 'Both.umap v1' >Unity/Both.umap
  echo 'Carried.umap v1' >Unity/Carried.umap
  set_scale Both 2
  set_scale Carried 2
  git causal submit -m 'Edit two assets and their sidecars'
  set_scale Setting 2
  set_scale Contested 2
  git causal submit -m 'Edit only sidecars'
  git switch --no-track --create other-sidecars origin/main
  set_scale Contested 3
  git causal submit -m 'Edit a sidecar that another branch has edited'
  git switch main
  git causal lock Unity/Held.umap
  git lfs lock Unity/Locked/Alone.umap.meta Unity/Locked/Split.umap
}

# submit_behind_the_tip NAME has the server rebase a commit that adds NAME.txt. Local branch NAME keeps the original.
submit_behind_the_tip() {
  git switch --no-track --create "$1" origin/main~
  echo "$1" >"$1.txt"
  git add "$1.txt"
  git commit -m "Add $1.txt"
  git push origin HEAD:refs/for/main
  git switch main
  git pull --ff-only
}

# The last release whose sidecars need the migration. Later ones refuse the edits of change_sidecars.
has_sidecar_history() { [[ $commit == eb6fd39c ]]; }

# The first part is flushed to the replicas' state, and is in the backup.
start_cluster 0
git init --initial-branch main "$scratch/admin"
cd "$scratch/admin"
git remote add origin "$(read_manifest '.replicas[0].url' | sed "s|//|//admin:$(read_manifest .users.admin)@|")/game.git"
git causal setup
echo '*.umap filter=lfs diff=lfs merge=lfs -text lockable' >.gitattributes
echo 'first line' >notes.txt
for name in Harbor Docks Pier Gate Sign Fence Lamp Crane Tower Mast \
  {props,lighting}/Content/{Box,Door,Wall,Rock,Laser,Well}; do
  mkdir -p "$(dirname "$name")"
  echo "$name.umap v0" >"$name.umap"
done
printf 'fileFormatVersion: 2\nguid: %032d\n' 1 >props/Content/Door.umap.meta
printf 'fileFormatVersion: 2\nguid: %032d\n' 2 >lighting/Content/Door.umap.meta
if has_sidecar_history; then add_unity_assets; fi
git causal submit -m 'Add the first files'
git causal scope patterns add 'hotfix/*'
git causal scope create release
git switch release
edit_file Harbor.umap r1
export HOME=$scratch/home/bob
mkdir "$HOME"
create_clone bob 1 "$scratch/bob"
cd "$scratch/bob"
edit_file Harbor.umap v1
change_files props Gate.umap Portal.umap Sign.umap Fence.umap
move_files props
git switch --no-track --create rigging origin/main
edit_file Mast.umap v1
git switch main
git causal lock Docks.umap
if has_sidecar_history; then
  change_sidecars
  submit_behind_the_tip rebased-by-bob
  git -C "$scratch/admin" switch main
  HOME=$scratch/home git -C "$scratch/admin" lfs lock Unity/Locked/Split.umap.meta
fi
causald backup "$fixture/backup" --dev "$fixture/cluster"
record_answers "$fixture/backup-answers.json"
first_url=$(read_manifest '.replicas[0].url')
stop_cluster

# The second part is only in the log, because the replicas are killed before they flush it.
start_cluster "${first_url##*:}"
state_digest=$(cat "$fixture"/cluster/?/state/* | sha256sum)
change_files lighting Lamp.umap Lantern.umap Crane.umap Tower.umap
move_files lighting
export HOME=$scratch/home/alice
mkdir "$HOME"
create_clone alice 0 "$fixture/clone"
cd "$fixture/clone"
if has_sidecar_history; then submit_behind_the_tip rebased-by-alice; fi
# The first release has no private carries: its sync pushes to the shared branch.
[[ $commit == 5ce105f ]] || git causal lock --sync Mast.umap
if has_sidecar_history; then git causal lock --sync Unity/Carried.umap; fi
git causal lock Harbor.umap Pier.umap
echo 'Harbor.umap v2' >Harbor.umap
git causal locks
git config http.proxy "http://127.0.0.1:$((${first_url##*:} + 8))" # Reserved for a ninth replica, so it is closed.
git causal unlock Pier.umap
git config --unset http.proxy
record_answers "$fixture/answers.json"

# Replica c, without a majority, takes a provisional push.
export HOME=$scratch/home/bob
cd "$scratch/bob"
git pull --ff-only
kill -KILL "$(read_manifest '.replicas[0].pid')" "$(read_manifest '.replicas[1].pid')"
wait_until has_no_quorum 2
echo 'provisional line' >>notes.txt
git commit --all -m 'Add a line while cut off'
git push --no-verify "$(read_manifest '.replicas[2].url')/game.git" main
kill -KILL "$(read_manifest '.replicas[2].pid')"
jq '{urls: [.replicas[].url], program: $program}' --arg program "$scratch/bin/git-causal" \
  "$fixture/cluster/cluster.json" >"$fixture/locations.json"
stop_cluster
if [[ $(cat "$fixture"/cluster/?/state/* | sha256sum) != "$state_digest" ]]; then
  echo 'a replica flushed its state, so its log has no unapplied entries; run this again' >&2
  exit 1
fi

cp "$fixture/cluster/config/a/causald.toml" "$fixture"
rm -r "$fixture"/cluster/{logs,cluster.json,urls.sh,config/{a,b,c,authority.*}} "$fixture"/clone/.git/hooks/*.sample
tar --sort=name -czf "$archive" --owner 0 --group 0 -C "$fixture" .
echo "wrote $archive"
