"""The steps of test/artist/blender_test.go. Run one with: blender --background --python scenario.py -- STEP FILE

Blender runs no timer in background mode, so wait_until calls the add-on's. It also never clears bpy.data.is_dirty, and stores that
flag in a saved file. So the first edit, which later steps must load as unmodified, is saved without it.
"""

import resource
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import addon_utils
import bpy

sys.path.insert(0, str(Path(__file__).parent))
addon_utils.enable("causal", default_set=True)

from causal import follow_open_file, handle_load, handle_save_start, poll_session  # noqa: E402
from causal.interface import format_commands, session  # noqa: E402
from causal.session import OUTDATED_MESSAGE, UNKNOWN_VERSION_MESSAGE  # noqa: E402
from causal.version import write_marker  # noqa: E402

TIMEOUT_SECONDS = 600


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while poll_session() and not condition():
        assert time.monotonic() < deadline, f"timeout in state {session.describe_state()!r} with messages {session.messages}"
        time.sleep(0.05)


def expect_state(expected: str) -> None:
    wait_until(session.is_idle)
    assert session.get_state() == expected, (session.report, session.describe_state(), session.messages)


def expect_refusal(operator: Callable[[], object], expected_text: str) -> None:
    try:
        operator()
    except RuntimeError as error:
        assert expected_text in str(error), error
    else:
        raise AssertionError(f"expected a refusal with {expected_text!r}")


def open_file(path: Path) -> None:
    bpy.ops.wm.open_mainfile(filepath=str(path))


def add_object(name: str, is_modified: bool = True) -> None:
    bpy.context.scene.collection.objects.link(bpy.data.objects.new(name, None))
    if is_modified:
        bpy.ops.ed.undo_push()  # As after an edit in the interface, this marks the file as modified.


def list_objects() -> list[str]:
    return sorted(bpy.data.objects.keys())


def list_saved_objects(path: Path) -> list[str]:
    with bpy.data.libraries.load(str(path)) as (source, _destination):
        return sorted(source.objects)


def paint_image() -> bpy.types.Image:
    image = bpy.data.images.new("Paint", 1, 1)
    image.pixels[0] = 0.5
    return image


def prepare_save_without_disk_space() -> None:
    """Runs the handler that precedes a save, during which no file can grow beyond 100 bytes."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100, limits[1]))
    try:
        handle_save_start()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def write_auto_save(auto_save_path: Path) -> None:
    """Writes what background mode never does: a copy for which no handler runs, with the open file's path at the end of its GLOB block."""
    handlers = bpy.app.handlers
    save_pre, save_post = handlers.save_pre[:], handlers.save_post[:]
    del handlers.save_pre[:], handlers.save_post[:]
    bpy.ops.wm.save_as_mainfile(filepath=str(auto_save_path), copy=True, compress=False)
    handlers.save_pre[:], handlers.save_post[:] = save_pre, save_post
    content = bytearray(auto_save_path.read_bytes())
    header_size, path_size = 24, 1024
    block_offset = content.index(b"GLOB")
    end_offset = block_offset + header_size + struct.unpack_from("<i", content, block_offset + 4)[0]
    content[end_offset - path_size : end_offset] = bpy.data.filepath.encode().ljust(path_size, b"\0")
    auto_save_path.write_bytes(content)


def run_once(handlers: list[Any], index: int, action: Callable[[], object]) -> None:
    """Inserts a handler at index, which calls action at the next event only."""
    actions = [action]
    handlers.insert(index, bpy.app.handlers.persistent(lambda *_arguments: actions and actions.pop()()))


def run_catch_up(path: Path) -> None:
    subprocess.run(["git", "causal", "lock", "--sync", str(path)], check=True)


def expect_outdated_data() -> None:
    expect_state("locked")
    expect_refusal(lambda: bpy.ops.causal.submit(message="Undo the newer edit"), OUTDATED_MESSAGE)


def create_file(path: Path) -> None:
    bpy.data.batch_remove(list(bpy.data.objects))
    bpy.ops.wm.save_as_mainfile(filepath=str(path))
    expect_state("new")
    bpy.ops.causal.submit(message="Add the harbor")
    expect_state("unlocked")


def lock_and_edit(path: Path) -> None:
    open_file(path)
    expect_state("unlocked")
    assert "Lock it before you edit" in session.warning
    bpy.ops.causal.lock()
    expect_state("locked")
    bpy.ops.causal.unlock()
    expect_state("unlocked")
    bpy.ops.causal.lock()
    expect_state("locked")
    add_object("Crates", is_modified=False)
    bpy.ops.wm.save_mainfile()
    expect_state("locked")
    assert not session.warning
    add_object("Unsaved")
    expect_refusal(bpy.ops.causal.unlock, "unsaved work")


def submit_for_waiter(path: Path) -> None:
    open_file(path)
    while session.waiters != ["bob"]:
        bpy.ops.causal.refresh()
        expect_state("locked")
        time.sleep(0.2)
    bpy.ops.causal.submit(message="Add crates")
    wait_until(session.is_idle)
    assert "Submitted to main." in session.messages, session.messages


def wait_and_catch_up(path: Path) -> None:
    open_file(path)
    expect_state("held")
    assert session.warning == "Do not edit this file yet. Locked by alice"
    add_object("Sketch")
    expect_state("held")
    assert session.warning == "You are editing a file that you cannot submit yet. Locked by alice"

    bpy.ops.causal.lock()
    expect_state("held")
    assert "alice" in session.messages[-1]
    wait_key = next(key for key in map(format_commands, session.list_remedies()) if "--wait" in key)
    subprocess.run(["git", "switch", "--quiet", "--create", "lighting"], check=True)
    expect_refusal(lambda: bpy.ops.causal.run_remedy(key=wait_key), "no longer applies")
    subprocess.run(["git", "switch", "--quiet", "main"], check=True)
    bpy.ops.causal.lock()
    expect_state("held")
    bpy.ops.causal.run_remedy(key=wait_key)
    assert session.describe_state() == "Waiting for the lock"  # The operator has returned, and alice submits only once bob waits.
    expect_state("locked")

    # The catch-up has replaced the file. The unsaved edit of the old version stays in memory, and cannot replace the new one.
    assert (list_objects(), session.warning) == (["Sketch"], OUTDATED_MESSAGE)
    expect_refusal(lambda: bpy.ops.causal.submit(message="Undo the crates"), OUTDATED_MESSAGE)
    caught_up_content = path.read_bytes()
    bpy.ops.wm.save_mainfile()
    assert path.read_bytes() == caught_up_content

    # That also holds if the backup of the newer file fails, whether the save then fails or succeeds.
    prepare_save_without_disk_space()
    poll_session()
    assert path.read_bytes() == caught_up_content
    prepare_save_without_disk_space()
    path.write_bytes(b"saved")
    session.finish_save(path)
    assert (path.read_bytes(), path.with_suffix(".unsaved-2.blend").read_bytes()) == (caught_up_content, b"saved")
    path.with_suffix(".unsaved-2.blend").unlink()

    add_object("Second sketch")
    image = paint_image()
    expect_refusal(bpy.ops.causal.reload, "Paint")
    bpy.data.images.remove(image)
    bpy.ops.causal.reload()
    assert list_objects() == ["Crates"]
    assert list_saved_objects(path.with_suffix(".unsaved-1.blend")) == ["Sketch"]
    assert list_saved_objects(path.with_suffix(".unsaved-2.blend")) == ["Second sketch", "Sketch"]

    expect_state("locked")
    add_object("Lamps")
    image = paint_image()
    image.pack()
    image.pixels[0] = 1.0
    expect_refusal(lambda: bpy.ops.causal.submit(message="Omit the paint"), "Paint")
    bpy.data.images.remove(image)
    bpy.ops.causal.submit(message="Add lamps")
    expect_state("unlocked")


def catch_up(path: Path) -> None:
    open_file(path)
    expect_state("behind")
    assert session.warning == "Do not edit this file yet. bob has a newer edit"
    bpy.ops.causal.lock()
    expect_state("locked")
    assert (list_objects(), session.warning) == (["Crates", "Lamps"], "")


def save_stale_file(path: Path) -> None:
    open_file(path)
    expect_state("behind")
    add_object("Late edit")
    expect_state("behind")
    bpy.ops.wm.save_mainfile()
    expect_state("conflict")
    assert session.warning.startswith("You saved a file that you cannot submit yet."), session.warning
    assert [remedy.commands[0][2] for remedy in session.list_remedies()] == ["rescue"]


def recover_auto_saves(path: Path) -> None:
    auto_save_path = path.with_name("autosave.blend")
    open_file(path)
    add_object("Old sketch", is_modified=False)
    write_auto_save(auto_save_path)
    bpy.ops.wm.read_homefile()
    run_catch_up(path)
    wait_until(lambda: time.time() > path.stat().st_ctime + 1)  # Only the marker can show that the data is outdated.
    poll_session()
    bpy.ops.wm.recover_auto_save(filepath=str(auto_save_path))
    expect_outdated_data()
    bpy.ops.causal.reload()
    assert list_objects() == ["Crates", "Lamps"]
    assert list_saved_objects(path.with_suffix(".unsaved-1.blend")) == ["Old sketch"]

    # An auto save of the current version is unsaved work, although Blender does not mark it as modified.
    add_object("Recovered", is_modified=False)
    write_auto_save(auto_save_path)
    bpy.ops.wm.recover_auto_save(filepath=str(auto_save_path))
    expect_state("locked")
    expect_refusal(bpy.ops.causal.unlock, "unsaved work")
    bpy.ops.causal.submit(message="Add the recovered object")
    expect_state("unlocked")
    assert list_saved_objects(path) == ["Crates", "Lamps", "Recovered"]
    assert b"_causal" not in path.read_bytes()


def expect_unknown_version(path: Path, copy_number: int) -> None:
    assert UNKNOWN_VERSION_MESSAGE in session.messages, session.messages
    expect_outdated_data()
    bpy.ops.causal.reload()
    assert list_objects() == ["Crates", "Lamps"]
    assert list_saved_objects(path.with_suffix(f".unsaved-{copy_number}.blend")) == ["Old sketch"]
    expect_state("locked")
    assert session.is_safe_to_edit() and UNKNOWN_VERSION_MESSAGE not in session.messages


def recover_auto_save_without_marker(path: Path) -> None:
    auto_save_path = path.with_name("autosave.blend")
    addon_utils.disable("causal")
    open_file(path)
    add_object("Old sketch", is_modified=False)
    write_auto_save(auto_save_path)
    assert b"_causal" not in auto_save_path.read_bytes()
    run_catch_up(path)

    # The add-on is enabled after the recovery.
    bpy.ops.wm.recover_auto_save(filepath=str(auto_save_path))
    addon_utils.enable("causal", default_set=True)
    follow_open_file()
    expect_unknown_version(path, 1)

    # It is enabled before, and has seen the same file on disk. That would prove the version of an ordinary load.
    bpy.ops.wm.recover_auto_save(filepath=str(auto_save_path))
    expect_unknown_version(path, 2)
    open_file(path)
    expect_state("locked")
    assert session.is_safe_to_edit()

    # Blender 3.6 and later pass the path that they have read.
    for read_path, is_safe in ((path, True), (auto_save_path, False)):
        write_marker(None)
        handle_load(str(read_path), None)
        expect_state("locked")
        assert session.is_safe_to_edit() == is_safe, read_path
    bpy.ops.causal.reload()
    bpy.ops.causal.unlock()
    expect_state("unlocked")


def catch_up_during_load(path: Path) -> None:
    run_once(bpy.app.handlers.load_post, 0, lambda: run_catch_up(path))
    open_file(path)
    assert list_objects() == []
    expect_outdated_data()
    bpy.ops.causal.reload()
    assert list_objects() == ["Crates", "Lamps"]
    bpy.ops.causal.unlock()
    expect_state("unlocked")


def catch_up_during_save(path: Path) -> None:
    open_file(path)
    add_object("Old sketch", is_modified=False)
    # The catch-up replaces the file after the add-on's handler, and the index is still locked when the save ends.
    lock_path = Path(".git/index.lock")
    run_once(bpy.app.handlers.save_pre, len(bpy.app.handlers.save_pre), lambda: run_catch_up(path))
    run_once(bpy.app.handlers.save_post, 0, lock_path.touch)
    bpy.ops.wm.save_mainfile()
    expect_refusal(lambda: bpy.ops.causal.submit(message="Undo the newer edit"), "Git is updating")
    lock_path.unlink()
    expect_outdated_data()
    assert list_saved_objects(path) == ["Crates", "Lamps"]
    assert list_saved_objects(path.with_suffix(".unsaved-1.blend")) == ["Old sketch"]
    bpy.ops.causal.reload()
    bpy.ops.causal.unlock()
    expect_state("unlocked")


def save_file(path: Path) -> None:
    open_file(path)
    add_object("Crates")
    bpy.ops.wm.save_mainfile()
    expect_state("locked")


STEPS = (
    create_file,
    lock_and_edit,
    submit_for_waiter,
    wait_and_catch_up,
    catch_up,
    save_stale_file,
    recover_auto_saves,
    recover_auto_save_without_marker,
    catch_up_during_load,
    catch_up_during_save,
    save_file,
)

if __name__ == "__main__":
    step_name, file_name = sys.argv[sys.argv.index("--") + 1 :]
    {step.__name__: step for step in STEPS}[step_name](Path(file_name))
    addon_utils.disable("causal")
