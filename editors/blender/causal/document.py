"""The open .blend file: whether the version on disk is the one in memory, and reloads and saves that lose neither."""

import itertools
import shutil
import tempfile
from pathlib import Path
from typing import NamedTuple

import bpy

from .client import find_index_lock, query_file, read_index_entry
from .version import UNKNOWN_SIGNATURE, Signature, is_unchanged_since, read_marker, read_signature, write_marker

# No result of read_index_entry has this value.
UNKNOWN_INDEX_ENTRY = b"unknown"


class UnsavedImagesError(Exception):
    """Blender has painted images that a saved .blend file would not contain."""


class Backup(NamedTuple):
    """The newer file during a save. path is in directory, unless the file could not be copied there. It is None for an absent file."""

    directory: tempfile.TemporaryDirectory[str] | None
    path: Path | None
    signature: Signature


def list_unsaved_images() -> list[str]:
    return [image.name for image in bpy.data.images if image.is_dirty]


def refuse_unsaved_images(consequence: str) -> None:
    if images := list_unsaved_images():
        raise UnsavedImagesError(f"Save or pack these images first, or {consequence}: {', '.join(images)}")


class Document:
    """Tracks the file at path, in the working copy at root. The version in memory is unknown until finish_load or finish_save."""

    def __init__(self, path: Path, root: Path) -> None:
        self.path = path
        self._root = root
        self._index_lock_path = find_index_lock(root)
        self._loaded_signature = UNKNOWN_SIGNATURE
        # The file's signature at the last call of is_outdated, which precedes the next load.
        self._observed_signature: Signature = None
        # Blender does not mark the data as modified after a recovery, an undo, a redo, "Save Copy" or a save that a catch-up has replaced.
        self._has_unsaved_data = False
        self._is_reloading = False
        # The result of read_index_entry before the oldest save that verify_save has not examined.
        self._entry_before_save: bytes | None = None
        # Set between prepare_save and restore_backup, if the document is outdated.
        self._backup: Backup | None = None

    def finish_load(self, previous: "Document | None", earliest_start_time: float, may_be_recovered: bool) -> None:
        """Identifies the loaded version, if it is provable. previous was open before the load, which began after earliest_start_time."""
        signature = read_signature(self.path)
        was_observed = previous is not None and (previous.path, previous._observed_signature) == (self.path, signature)
        # A reload reads path itself. A marker in that file is from a save without the add-on.
        if not (previous is not None and previous._is_reloading) and (marker := read_marker()):
            self._loaded_signature, self._has_unsaved_data = marker, True
        elif may_be_recovered:
            self._has_unsaved_data = True  # It was written without the add-on, so its version stays unknown.
        elif signature is not None and (was_observed or is_unchanged_since(self.path, earliest_start_time)):
            self._loaded_signature = signature

    def update_marker(self) -> None:
        write_marker(self._loaded_signature)

    def is_outdated(self) -> bool:
        """Reports that the file is not provably the version from which the data in memory derives, as after a catch-up."""
        self._observed_signature = read_signature(self.path)
        return self._observed_signature != self._loaded_signature

    def is_version_unknown(self) -> bool:
        return self._loaded_signature == UNKNOWN_SIGNATURE

    def is_modified(self) -> bool:
        return bool(bpy.data.is_dirty or self._has_unsaved_data)

    def mark_modified(self) -> None:
        self._has_unsaved_data = True

    def has_unsaved_work(self) -> bool:
        return self.is_modified() or bool(list_unsaved_images())

    def reload(self) -> Path | None:
        """Loads the file again. Unsaved work is first written to a copy, whose path is returned."""
        refuse_unsaved_images("the reload would discard their changes")
        copy_path = None
        if self.is_modified():
            copy_path = self._choose_copy_path()
            bpy.ops.wm.save_as_mainfile(filepath=str(copy_path), copy=True)  # It raises RuntimeError if the write fails.
        self._observed_signature, self._is_reloading = read_signature(self.path), True
        try:
            bpy.ops.wm.open_mainfile(filepath=str(self.path), load_ui=False)
        finally:
            self._is_reloading = False
        return copy_path

    def prepare_save(self) -> bytes:
        """Backs up a newer file before a save. A handler can neither cancel the save nor, in Blender 3.4, learn its target.

        It returns the index entry from which the data derives, or UNKNOWN_INDEX_ENTRY if the document is outdated.
        """
        self.restore_backup()
        self._has_unsaved_data = self.is_modified()
        if self._entry_before_save is None:
            self._entry_before_save = read_index_entry(self._root, self.path)
        if not self.is_outdated():
            return self._entry_before_save
        self._create_backup()
        return UNKNOWN_INDEX_ENTRY

    def _create_backup(self) -> None:
        signature = read_signature(self.path)
        if signature is None:
            self._backup = Backup(None, None, None)
            return
        try:
            directory = tempfile.TemporaryDirectory(prefix="causal-")
            self._backup = Backup(directory, Path(shutil.copy2(self.path, directory.name)), signature)
        except OSError:
            # A rename needs no disk space. It is the second choice, because a crash during the save leaves path absent.
            self._backup = Backup(None, self.path.rename(self._choose_copy_path("newer")), signature)

    def finish_save(self) -> Path | None:
        """Follows a save to path, or of a copy. It returns the result of restore_backup."""
        signature = read_signature(self.path)
        if self._backup is None and signature is not None and signature != self._loaded_signature:
            self._loaded_signature, self._has_unsaved_data = signature, False
        copy_path = self.restore_backup()
        if copy_path is not None:
            self._has_unsaved_data = False
        return copy_path

    def expect_index_entry(self, entry: bytes) -> None:
        """Makes verify_save examine a "Save As" to path. entry is the version of path from which the data derives, or empty for none."""
        self._entry_before_save = entry

    def has_unverified_save(self) -> bool:
        return self._entry_before_save is not None

    def verify_save(self) -> Path | None:
        """Detects a catch-up during a save, unless the index is locked: a catch-up replaces the file and its entry under that lock.

        If the save has replaced the newer file, it moves the save to a copy, checks that file out again and returns the copy's path.
        A file that the catch-up has moved or deleted stays absent.
        """
        if self._entry_before_save is None or self._index_lock_path.exists():
            return None
        entry, self._entry_before_save = self._entry_before_save, None
        current_entry = read_index_entry(self._root, self.path)
        if current_entry == entry:
            return None
        self._loaded_signature = UNKNOWN_SIGNATURE
        if not self.path.exists() or (current_entry and not query_file(self._root, self.path, "diff", "--name-only")):
            self._has_unsaved_data = True
            return None
        copy_path = self.path.rename(self._choose_copy_path())
        if current_entry:
            query_file(self._root, self.path, "checkout-index", "--index")
        return copy_path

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
            if backup.path is not None:
                shutil.move(backup.path, self.path)
        if backup.directory is not None:
            backup.directory.cleanup()
        return copy_path

    def _choose_copy_path(self, label: str = "unsaved") -> Path:
        """Returns an unused path beside the file, where its relative references stay valid."""
        paths = (self.path.with_name(f"{self.path.stem}.{label}-{number}.blend") for number in itertools.count(1))
        return next(path for path in paths if not path.exists())
