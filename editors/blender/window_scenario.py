"""The steps of test/artist/blenderwindow_test.go. Run them with: xvfb-run blender --python window_scenario.py -- OTHER_CLONE

Only with a window does Blender run timers, record undo steps and clear bpy.data.is_dirty. So each step is a generator that yields to
the event loop. Each has its own file in the current directory, which is a working copy. OTHER_CLONE is one that the steps push from.
"""

import logging
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import bpy

sys.path.insert(0, str(Path(__file__).parent))

from causal.interface import format_commands, session
from causal.session import OUTDATED_MESSAGE
from scenario import TIMEOUT_SECONDS, add_object, expect_refusal, list_objects, list_saved_objects

POLL_DELAY_SECONDS = 0.05

Steps = Iterator[None]


def call_in_window(operator: Callable[..., object], **properties: Any) -> None:
    window = bpy.context.window_manager.windows[0]
    with bpy.context.temp_override(window=window, screen=window.screen):
        operator(**properties)


def wait_until_idle() -> Steps:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    yield  # Blender updates is_dirty in its event loop.
    yield
    while not session.is_idle():
        assert time.monotonic() < deadline, f"timeout in state {session.describe_state()!r} with messages {session.messages}"
        yield


def run_operator(operator: Callable[..., object], **properties: Any) -> Steps:
    call_in_window(operator, **properties)
    yield from wait_until_idle()


def edit_scene(name: str) -> Steps:
    add_object(name, is_modified=False)
    yield from run_operator(bpy.ops.ed.undo_push, message=name)


def open_file(path: Path) -> Steps:
    bpy.ops.wm.open_mainfile(filepath=str(path))
    yield from wait_until_idle()
    assert session.document is not None
    if session.document.is_version_unknown():  # The file has changed just before the load.
        bpy.ops.causal.reload()
        yield from wait_until_idle()


def open_and_lock(path: Path) -> Steps:
    yield from open_file(path)
    yield from run_operator(bpy.ops.causal.lock)
    assert session.get_state() == "locked", (session.describe_state(), session.messages)


def expect_submit(path: Path, expected_objects: list[str]) -> Steps:
    assert list_objects() == expected_objects, list_objects()
    yield from run_operator(bpy.ops.causal.submit, message="Edit the scene")
    assert "Submitted to main." in session.messages, session.messages
    assert list_saved_objects(path) == expected_objects, list_saved_objects(path)


def expect_saved_as_copy(path: Path, expected_objects: list[str]) -> None:
    assert list_saved_objects(path.with_suffix(".unsaved-1.blend")) == expected_objects
    expect_refusal(lambda: bpy.ops.causal.submit(message="Undo the newer edit"), OUTDATED_MESSAGE)


def run_git(directory: Path, *arguments: str) -> None:
    subprocess.run(["git", *arguments], cwd=directory, check=True)


def get_other_clone() -> Path:
    return Path(sys.argv[sys.argv.index("--") + 1])


def get_outside_path(name: str) -> str:
    return str(Path.cwd().parent / name)


def submit_after_undo(path: Path) -> Steps:
    yield from open_and_lock(path)
    yield from edit_scene("Crates")
    yield from edit_scene("Lamps")
    yield from run_operator(bpy.ops.wm.save_mainfile)
    yield from run_operator(bpy.ops.ed.undo)
    yield from expect_submit(path, ["Crates"])


def submit_after_redo(path: Path) -> Steps:
    yield from open_and_lock(path)
    yield from edit_scene("Crates")
    yield from edit_scene("Lamps")
    yield from run_operator(bpy.ops.ed.undo)
    yield from run_operator(bpy.ops.wm.save_mainfile)
    yield from run_operator(bpy.ops.ed.redo)
    yield from expect_submit(path, ["Crates", "Lamps"])


def submit_after_save_copy(path: Path) -> Steps:
    yield from open_and_lock(path)
    yield from edit_scene("Crates")
    yield from run_operator(bpy.ops.wm.save_as_mainfile, filepath=get_outside_path("Backup.blend"), copy=True)
    expect_refusal(bpy.ops.causal.unlock, "unsaved work")
    yield from expect_submit(path, ["Crates"])


def save_as_over_same_version(path: Path) -> Steps:
    yield from open_and_lock(path)
    yield from edit_scene("Crates")
    yield from run_operator(bpy.ops.wm.save_as_mainfile, filepath=get_outside_path("Draft.blend"))
    yield from run_operator(bpy.ops.wm.save_as_mainfile, filepath=str(path))
    yield from expect_submit(path, ["Crates"])


def save_as_over_newer_version(path: Path) -> Steps:
    sketch_path = Path(get_outside_path("Sketch.blend"))
    yield from open_file(path)
    yield from edit_scene("Lamps")
    yield from run_operator(bpy.ops.wm.save_as_mainfile, filepath=str(sketch_path))
    run_git(get_other_clone(), "causal", "lock", "--sync", path.name)
    (get_other_clone() / path.name).write_bytes(b"newer edit")
    run_git(get_other_clone(), "causal", "submit", "--message=Edit the scene")
    run_git(Path.cwd(), "causal", "lock", "--sync", path.name)
    for is_reloaded in (False, True):
        if is_reloaded:  # The add-on then has no record of the data's origin.
            bpy.ops.wm.open_mainfile(filepath=str(sketch_path))
            yield from wait_until_idle()
        yield from run_operator(bpy.ops.wm.save_as_mainfile, filepath=str(path))
        assert path.read_bytes() == b"newer edit"
        expect_saved_as_copy(path, ["Lamps"])
        path.with_suffix(".unsaved-1.blend").unlink()


def save_after_move(path: Path) -> Steps:
    yield from open_file(path)
    yield from edit_scene("Lamps")
    run_git(get_other_clone(), "causal", "lock", "--sync", path.name)
    run_git(get_other_clone(), "mv", path.name, "Moved.blend")
    run_git(get_other_clone(), "causal", "submit", "--message=Move the scene")
    yield from run_operator(bpy.ops.causal.lock)
    for key in [key for key in map(format_commands, session.list_remedies()) if "--take" in key][:1]:
        yield from run_operator(bpy.ops.causal.run_remedy, key=key)
    assert not path.exists(), session.messages
    yield from run_operator(bpy.ops.wm.save_mainfile)
    assert not path.exists()
    expect_saved_as_copy(path, ["Lamps"])


STEPS = (
    submit_after_undo,
    submit_after_redo,
    submit_after_save_copy,
    save_as_over_same_version,
    save_as_over_newer_version,
    save_after_move,
)


def run_steps() -> Steps:
    failure_count = 0
    for step in STEPS:
        try:
            yield from step(Path.cwd() / f"{step.__name__}.blend")
        except Exception:
            logging.getLogger(__name__).exception("step %s failed", step.__name__)
            failure_count += 1
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(failure_count)  # An exception in a timer would not end Blender.


if __name__ == "__main__":
    steps = run_steps()
    bpy.app.timers.register(lambda: next(steps) or POLL_DELAY_SECONDS, first_interval=POLL_DELAY_SECONDS, persistent=True)
