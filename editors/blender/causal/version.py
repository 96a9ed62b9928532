"""Identifies the version of a file from which the data in memory derives. See journal/blender-version-in-memory.md."""

import ctypes
from pathlib import Path

import bpy

# The size and mtime of a file, or None if it is absent. A change of the mode alters neither.
Signature = str | None

# No file has this signature, so data of this version is always outdated.
UNKNOWN_SIGNATURE = "unknown"

# A property of each scene, with the signature of the data. It is removed for each save, so that only an auto save
# and quit.blend have it: Blender runs no handler for those. The underscore hides it in the interface.
MARKER_NAME = "_causal_version"

# File systems take timestamps from a clock that lags by up to one tick of the kernel.
CLOCK_TOLERANCE_SECONDS = 0.05


class MainPrefix(ctypes.Structure):
    """The first fields of struct Main in Blender 3.4 and 3.5, whose Python API has no property for recovered."""

    _fields_ = (
        ("list_pointers", ctypes.c_void_p * 2),
        ("filepath", ctypes.c_char * 1024),
        ("file_versions", ctypes.c_short * 4),
        ("build_commit_timestamp", ctypes.c_uint64),
        ("build_hash", ctypes.c_char * 16),
        ("recovered", ctypes.c_bool),
    )


def is_recovery(read_path: str | None) -> bool:
    """Reports that the last load read another file than bpy.data.filepath.

    read_path is the argument of load_post, which is None before Blender 3.6.
    """
    if read_path is not None:
        return Path(read_path).resolve() != Path(bpy.data.filepath).resolve()
    return bool(MainPrefix.from_address(bpy.data.as_pointer()).recovered)


def read_signature(path: Path) -> Signature:
    try:
        status = path.stat()
    except OSError:
        return None
    return f"{status.st_size} {status.st_mtime_ns}"


def is_unchanged_since(path: Path, timestamp: float) -> bool:
    try:
        status = path.stat()
    except OSError:
        return False
    return max(status.st_ctime, status.st_mtime) < timestamp - CLOCK_TOLERANCE_SECONDS  # On Windows, st_ctime is the creation time.


def list_local_scenes() -> list[bpy.types.Scene]:
    return [scene for scene in bpy.data.scenes if scene.library is None]


def read_marker() -> Signature:
    """Returns the signature that the loaded data has stored, or None if it has no marker."""
    markers = {str(scene[MARKER_NAME]) for scene in list_local_scenes() if MARKER_NAME in scene}
    return UNKNOWN_SIGNATURE if len(markers) > 1 else next(iter(markers), None)


def write_marker(signature: Signature) -> None:
    """Stores signature in each scene, or removes the marker if signature is None."""
    for scene in list_local_scenes():
        if signature is None:
            scene.pop(MARKER_NAME, None)
        elif scene.get(MARKER_NAME) != signature:
            scene[MARKER_NAME] = signature
