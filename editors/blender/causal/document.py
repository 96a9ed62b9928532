"""The open .blend file: whether the version on disk is the one in memory, and reloads and saves that lose neither."""

import itertools
import shutil
import tempfile
from pathlib import Path
from typing import NamedTuple

import bpy

# The size and mtime of a file, or None if it is absent. A change of the mode alters neither.
Signature = tuple[int, int] | None


class UnsavedImagesError(Exception):
    """Blender has painted images that a saved .blend file would not contain."""


class Backup(NamedTuple):
    """The newer file during a save. path is in directory, unless the file could not be copied there."""

    directory: tempfile.TemporaryDirectory[str] | None
    path: Path
    signature: Signature


def read_signature(path: Path) -> Signature:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns


def list_unsaved_images() -> list[str]:
    return [image.name for image in bpy.data.images if image.is_dirty]


def refuse_unsaved_images(consequence: str) -> None:
    if images := list_unsaved_images():
        raise UnsavedImagesError(f"Save or pack these images first, or {consequence}: {', '.join(images)}")


def has_unsaved_work() -> bool:
    return bool(bpy.data.is_dirty or list_unsaved_images())


class Document:
    """Tracks the file at path, which Blender has just loaded or saved."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._loaded_signature = read_signature(path)
        # Set between prepare_save and restore_backup, if the document is outdated.
        self._backup: Backup | None = None

    def is_outdated(self) -> bool:
        """Reports whether another program, such as a catch-up, has replaced or removed the file since Blender read it."""
        return read_signature(self.path) != self._loaded_signature

    def reload(self) -> Path | None:
        """Loads the file again. Unsaved work is first written to a copy, whose path is returned."""
        refuse_unsaved_images("the reload would discard their changes")
        copy_path = None
        if bpy.data.is_dirty:
            copy_path = self._choose_copy_path()
            bpy.ops.wm.save_as_mainfile(filepath=str(copy_path), copy=True)  # It raises RuntimeError if the write fails.
        bpy.ops.wm.open_mainfile(filepath=str(self.path), load_ui=False)
        return copy_path

    def prepare_save(self) -> None:
        """Backs up a newer file before a save. A handler can neither cancel the save nor, in Blender 3.4, learn its target."""
        self.restore_backup()
        if not self.is_outdated() or not self.path.exists():
            return
        signature = read_signature(self.path)
        try:
            directory = tempfile.TemporaryDirectory(prefix="causal-")
            self._backup = Backup(directory, Path(shutil.copy2(self.path, directory.name)), signature)
        except OSError:
            # A rename needs no disk space. It is the second choice, because a crash during the save leaves path absent.
            self._backup = Backup(None, self.path.rename(self._choose_copy_path("newer")), signature)

    def finish_save(self) -> Path | None:
        """Follows a save to path, or of a copy. It returns the result of restore_backup."""
        if self._backup is None:
            self._loaded_signature = read_signature(self.path) or self._loaded_signature
        return self.restore_backup()

    def restore_backup(self) -> Path | None:
        """If a save has replaced a newer file, moves the save to a copy, restores that file and returns the copy's path.

        The holder of the lock could otherwise submit an edit of the old version, which would undo the newer edit.
        """
        backup, self._backup = self._backup, None
        if backup is None:
            return None
        copy_path = None
        if read_signature(self.path) != backup.signature:
            copy_path = self.path.rename(self._choose_copy_path()) if self.path.exists() else None
            shutil.move(backup.path, self.path)
        if backup.directory is not None:
            backup.directory.cleanup()
        return copy_path

    def _choose_copy_path(self, label: str = "unsaved") -> Path:
        """Returns an unused path beside the file, where its relative references stay valid."""
        paths = (self.path.with_name(f"{self.path.stem}.{label}-{number}.blend") for number in itertools.count(1))
        return next(path for path in paths if not path.exists())
