#!/usr/bin/env python3
"""Times "causald import" of many small LFS objects into three replicas with the offices' round-trip times.

usage: measure-import.py SOURCE_DIRECTORY [OBJECT_COUNT]

It generates SOURCE_DIRECTORY unless that exists: OBJECT_COUNT objects of 3 kB (1M by default), as four versions of each
file, with 1,000 in a commit. The cluster is in TMPDIR. It needs Linux, and causald and git on the PATH.
"""

import hashlib
import json
import os
import pathlib
import resource
import subprocess
import sys
import tempfile
import time

OBJECT_SIZE = 3000
OBJECTS_PER_COMMIT = 1000
VERSIONS_PER_FILE = 4


def format_data(text):
    return f"data {len(text)}\n{text}\n"


def write_object(source):
    """Stores a random LFS object in source, and returns its pointer."""
    content = os.urandom(OBJECT_SIZE)
    oid = hashlib.sha256(content).hexdigest()
    directory = source / "lfs/objects" / oid[:2] / oid[2:4]
    directory.mkdir(parents=True, exist_ok=True)
    (directory / oid).write_bytes(content)
    return f"version https://git-lfs.github.com/spec/v1\noid sha256:{oid}\nsize {OBJECT_SIZE}\n"


def generate_source(source, object_count):
    subprocess.run(["git", "init", "--quiet", "--bare", "--initial-branch=main", source], check=True)
    with subprocess.Popen(["git", "-C", source, "fast-import", "--quiet"], stdin=subprocess.PIPE, text=True) as importer:
        write = importer.stdin.write
        for index in range(object_count):
            if index % OBJECTS_PER_COMMIT == 0:
                write(f"commit refs/heads/main\ncommitter Benchmark <benchmark@example.com> {1_700_000_000 + index} +0000\n")
                write(format_data("Edit assets") + "M 644 inline .gitattributes\n")
                write(format_data("*.uasset filter=lfs diff=lfs merge=lfs -text lockable\n"))
            file_index = index % (object_count // VERSIONS_PER_FILE)
            write(f"M 644 inline Set{file_index // OBJECTS_PER_COMMIT}/Item{file_index}.uasset\n" + format_data(write_object(source)))
    if importer.returncode != 0:
        sys.exit(f"git fast-import exited with status {importer.returncode}")


def get_peak_memory_mib(pid):
    lines = pathlib.Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) // 1024


def measure_import(source, cluster_directory):
    manifest = json.loads((cluster_directory / "cluster.json").read_text())

    def print_phase(label, start):
        peaks = [get_peak_memory_mib(replica["pid"]) for replica in manifest["replicas"]]
        print(f"{label}: {time.monotonic() - start:.1f} s; the replicas' peak resident memory so far: {peaks} MiB", flush=True)

    command = ["causald", "import", manifest["repository"], source, "--dev", cluster_directory]
    start = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as importer:
        for line in importer.stdout:
            print(line, end="")
            if line.startswith("LFS objects: "):
                print_phase("uploads", start)
                start = time.monotonic()
    if importer.returncode != 0:
        sys.exit(f"causald import exited with status {importer.returncode}")
    print_phase("push", start)
    print(f"largest child process: {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024} MiB")


def main():
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    source = pathlib.Path(sys.argv[1])
    if not source.exists():
        generate_source(source, int(sys.argv[2]) if len(sys.argv) == 3 else 1_000_000)
    os.sync()
    with tempfile.TemporaryDirectory() as directory:
        cluster_directory = pathlib.Path(directory) / "cluster"
        command = ["causald", "dev", "--base-port", "0", "--rtt", "a-b=66ms,a-c=81ms,b-c=140ms", "--data-dir", cluster_directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                if not any("cluster is ready" in line for line in cluster.stdout):
                    sys.exit("causald dev exited before the cluster was ready")
                measure_import(source, cluster_directory)
            finally:
                cluster.terminate()
                cluster.stdout.read()


if __name__ == "__main__":
    main()
