#!/usr/bin/env python3
"""Times "git causal ui" in the current working copy: measure-ui.py ASSET [REPEAT_COUNT].

ASSET is a free, unchanged file. Each repeat locks it, saves it, restores its bytes and unlocks it. Nothing is submitted.
"""
import json
import os
import queue
import statistics
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request

asset, repeat_count = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 10
branch = subprocess.check_output(["git", "branch", "--show-current"], text=True).strip()
server = subprocess.Popen(["git-causal", "ui", "--no-browser"], stdout=subprocess.PIPE, text=True)
url = server.stdout.readline().strip()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
states, durations_by_name = queue.Queue(), {}


def read_states():
    for line in opener.open(url + "events"):
        if line.startswith(b"data: "):
            yield json.loads(line[len("data: "):])


def wait_for_state(is_expected):
    while not is_expected(states.get(timeout=600)):
        pass


def measure(name, action):
    start = time.perf_counter()
    action()
    durations_by_name.setdefault(name, []).append(1000 * (time.perf_counter() - start))


def list_files(**query):
    opener.open(url + "files?" + urllib.parse.urlencode(query)).read()


def run_action(action):
    body = json.dumps({"action": action, "operands": [asset], "head": {"branch": branch}}).encode()
    opener.open(urllib.request.Request(url + "jobs", body, {"Origin": url.rsplit("/", 2)[0]})).read()
    wait_for_state(lambda state: state["jobs"] and state["jobs"][-1]["is_running"])
    wait_for_state(lambda state: not state["jobs"][-1]["is_running"])


def has_change(files):
    return any(file["path"] == asset and file["change"] != "none" for file in files or [])


def save_asset(content):
    with open(asset, "wb") as file:
        file.write(content)


def wait_until_idle():
    try:
        while True:
            states.get(timeout=3)
    except queue.Empty:
        pass


try:
    threading.Thread(target=lambda: [states.put(state) for state in read_states()], daemon=True).start()
    measure("first status", lambda: wait_for_state(lambda state: state["status"]))
    with open(asset, "rb") as file:
        original = file.read()
    for _ in range(repeat_count):
        wait_until_idle()
        measure("directory, from the view", lambda: list_files(directory=os.path.dirname(asset), local="true"))
        measure("directory, from the server", lambda: list_files(directory=os.path.dirname(asset)))
        measure("search without a match", lambda: list_files(search="no such file", local="true"))
        measure("lock", lambda: run_action("lock"))
        wait_until_idle()
        save_asset(os.urandom(len(original)))
        measure("save to its state", lambda: wait_for_state(lambda state: has_change(state["saves"]) or has_change(state["status"]["files"])))
        measure("then to the full status", lambda: wait_for_state(lambda state: has_change(state["status"]["files"])))
        save_asset(original)
        wait_until_idle()
        measure("unlock", lambda: run_action("unlock"))
        measure("status of a new page", lambda: next(read_states()))
    subprocess.run(["ps", "-o", "rss,time", "-p", str(server.pid)], check=True)
finally:
    server.terminate()
    server.wait()
for name, durations in durations_by_name.items():
    print(f"{name:28} median {statistics.median(durations):7.1f} ms, range {min(durations):.1f} to {max(durations):.1f}")
print("load average", os.getloadavg()[0])
