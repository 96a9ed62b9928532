#!/usr/bin/env bash
# Times "git causal submit" and "git causal lock --sync" of one large file at a local replica, for new content and for an
# edit of 1% of each MiB. The reference is one SHA-256 and one synced copy of that file, before and after.
#
#   measure-large-file.sh [MEBIBYTES]    2048 by default; needs 20 times that in TMPDIR
#
# It needs causald, git-causal, git, git-lfs, openssl, python3 and GNU time on the PATH.
set -euo pipefail

mebibyte_count=${1:-2048}
work_directory=$(mktemp -d)
cd "$work_directory"
causald dev --replicas 1 --base-port 0 >dev.log 2>&1 &
server_pid=$!
trap 'kill "$server_pid"; wait "$server_pid"; rm -rf "$work_directory"' EXIT
until grep --quiet 'cluster is ready' dev.log; do
	kill -0 "$server_pid"
	sleep 0.1
done
# shellcheck disable=SC1091
. .causal-dev/urls.sh

export GIT_CONFIG_GLOBAL=$work_directory/gitconfig
git config --global user.name Benchmark
git config --global user.email benchmark@example.com
git lfs install --skip-repo >/dev/null

# run_quietly COMMAND... prints the command's output only if it fails.
run_quietly() {
	"$@" >"$work_directory/output" 2>&1 || { cat "$work_directory/output" >&2 && return 1; }
}

# measure_command LABEL COMMAND... prints the elapsed time and the peak memory of the largest process.
# It first syncs the disk, so that the command does not wait for earlier writes.
measure_command() {
	sync
	run_quietly env time --format '%e %M' --output "$work_directory/usage" "${@:2}"
	awk -v label="$1" '{ printf "%s: %.2f s, %d MiB\n", label, $1, $2 / 1024 }' "$work_directory/usage"
}

measure_reference() {
	measure_command 'hash and copy' sh -c 'openssl dgst -sha256 alice/large.uasset && dd if=alice/large.uasset of=copy bs=1M conv=fsync'
	rm copy
}

# measure_handoff LABEL submits Alice's file, lets Bob take it, and returns the lock to Alice.
measure_handoff() {
	measure_command "submit, $1" git -C alice causal submit --message "$1" large.uasset
	measure_command "lock --sync, $1" git -C bob causal lock --sync large.uasset
	cmp alice/large.uasset bob/large.uasset
	run_quietly git -C bob causal unlock large.uasset
	run_quietly git -C alice causal lock large.uasset
}

run_quietly git clone "$ALICE_URL" alice
run_quietly git -C alice causal setup
run_quietly git -C alice lfs track --lockable '*.uasset'
echo empty >alice/large.uasset
git -C alice add .
git -C alice commit --quiet --message 'Add the file'
run_quietly git -C alice push origin HEAD:main
run_quietly git causal clone "$BOB_URL" bob
run_quietly git -C alice causal lock large.uasset

head --bytes "${mebibyte_count}M" /dev/urandom >alice/large.uasset
measure_reference
measure_handoff 'new content'
python3 - "$mebibyte_count" <<'PYTHON'
import os, random, sys

mebibyte = 1 << 20
patch_size = mebibyte // 100
with open("alice/large.uasset", "r+b") as file:
    for index in range(int(sys.argv[1])):
        file.seek(index * mebibyte + random.randrange(mebibyte - patch_size))
        file.write(os.urandom(patch_size))
PYTHON
measure_handoff '1% edit'
measure_reference
