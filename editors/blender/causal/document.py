"""The open .blend file: whether the version on disk is the one in memory, and reloads and saves that lose neither."""

import itertools
import shutil
import tempfile
from pathlib import Path

import bpy

# The size and mtime of a file, or None if it is absent. A change of the mode alters neither.
Signature = tuple[int, int] | None


class UnsavedImagesError(Exception):
    """Blender has painted images that a copy of the .blend file would not contain."""


def read_signature(path: Path) -> Signature:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns


def list_unsaved_images() -> list[str]:
    return [image.name for image in bpy.data.images if image.is_dirty]


def has_unsaved_work() -> bool:
    return bool(bpy.data.is_dirty or list_unsaved_images())


class Document:
    """Tracks the file at path, which Blender has just loaded or saved."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._loaded_signature = read_signature(path)
        # Between prepare_save and finish_save of an outdated document: a copy of the newer file, and that file's signature.
        self._backup: tuple[tempfile.TemporaryDirectory[str], Signature] | None = None

    def is_outdated(self) -> bool:
        """Reports whether another program, such as a catch-up, has replaced or removed the file since Blender read it."""
        return read_signature(self.path) != self._loaded_signature

    def reload(self) -> Path | None:
        """Loads the file again. Unsaved work is first written to a copy, whose path is returned."""
        if images := list_unsaved_images():
            raise UnsavedImagesError(f"Save these images first, or the reload would discard their changes: {', '.join(images)}")
        copy_path = None
        if bpy.data.is_dirty:
            copy_path = self._choose_copy_path()
            bpy.ops.wm.save_as_mainfile(filepath=str(copy_path), copy=True)  # It raises RuntimeError if the write fails.
        bpy.ops.wm.open_mainfile(filepath=str(self.path), load_ui=False)
        return copy_path

    def prepare_save(self) -> None:
        """Backs up a newer file before a save. A handler can neither cancel the save nor, in Blender 3.4, learn its target."""
        self._backup = None
        if self.is_outdated() and self.path.exists():
            directory = tempfile.TemporaryDirectory(prefix="causal-")
            self._backup = directory, read_signature(self.path)
            shutil.copy2(self.path, Path(directory.name, self.path.name))

    def finish_save(self) -> Path | None:
        """If the save has replaced a newer file, moves it to a copy, restores that file and returns the copy's path.

        The holder of the lock could otherwise submit an edit of the old version, which would undo the newer edit.
        """
        backup, self._backup = self._backup, None
        if backup is None:
            self._loaded_signature = read_signature(self.path) or self._loaded_signature
            return None
        directory, newer_signature = backup
        with directory:
            if read_signature(self.path) == newer_signature:
                return None
            copy_path = self.path.rename(self._choose_copy_path())
            shutil.move(Path(directory.name, self.path.name), self.path)
        return copy_path

    def _choose_copy_path(self) -> Path:
        """Returns an unused path beside the file, where its relative references stay valid."""
        paths = (self.path.with_name(f"{self.path.stem}.unsaved-{number}.blend") for number in itertools.count(1))
        return next(path for path in paths if not path.exists())
