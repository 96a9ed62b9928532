"""Runs git-causal in the background and decodes its JSON. This module does not depend on Blender."""

import errno
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Command = Sequence[str]

CAUSAL_PREFIX = ("git", "causal")

if sys.platform == "win32":
    CREATION_FLAGS = subprocess.CREATE_NO_WINDOW
    PROGRAM_SUFFIXES = (".exe", "")
else:
    CREATION_FLAGS = 0
    PROGRAM_SUFFIXES = ("",)


@dataclass(frozen=True)
class Remedy:
    """Commands that resolve a refusal. The user supplies a value for each of placeholders."""

    description: str
    commands: Sequence[Command]
    placeholders: Sequence[str] = ()

    def fill_placeholder(self, value: str) -> list[Command]:
        """Returns commands, with value in place of each argument that is a placeholder."""
        return [[value if argument in self.placeholders else argument for argument in command] for command in self.commands]


@dataclass(frozen=True)
class Result:
    """The outcome of a command. fields is its JSON object, and has code and message after a failure."""

    is_success: bool
    fields: dict[str, Any]

    def list_messages(self) -> list[str]:
        """Returns the text of the notices, and then that of the refusal."""
        return [source["message"] for source in [*self.list_notices(), self.fields] if source.get("message")]

    def list_notices(self) -> list[dict[str, Any]]:
        return list(self.fields.get("notices") or [])

    def list_remedies(self) -> list[Remedy]:
        """Returns the remedies of the refusal, and then those of the notices."""
        return [
            Remedy(remedy["description"], remedy["commands"], remedy.get("placeholders") or ())
            for source in [self.fields, *self.list_notices()]
            for remedy in source.get("remedies") or []
        ]


def find_program(name: str) -> str:
    """Returns the absolute path of name, searching only the absolute directories of PATH.

    Windows, or a relative entry of PATH, would search the current directory, where another user may have pushed a program.
    """
    for directory in os.get_exec_path():
        for suffix in PROGRAM_SUFFIXES:
            path = Path(directory, name + suffix)
            if path.is_absolute() and os.access(path, os.X_OK) and path.is_file():
                return str(path)
    raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), name)


def find_working_copy(path: Path) -> Path | None:
    """Returns the root of the clone that contains path, if git-causal has set that clone up. It uses no network.

    In any other clone, the first command of git-causal would sign in to the remote and change the configuration.
    """
    root = next((parent for parent in path.parents if (parent / ".git").exists()), None)
    return root if root is not None and query_git(root, "config", "causal.replica") else None


def read_head(root: Path) -> bytes:
    """Returns a value that identifies the working copy at root, its branch and its commit."""
    return query_git(root, "rev-parse", "--show-toplevel", "HEAD", "--symbolic-full-name", "HEAD")


def read_index_entry(root: Path, path: Path) -> bytes:
    """Returns a value that identifies the staged version of path, which is empty if path is untracked."""
    return query_file(root, path, "ls-files", "--stage")


def find_index_lock(root: Path) -> Path:
    """Returns the path of the file that exists while a command updates the working copy at root."""
    return root / os.fsdecode(query_git(root, "rev-parse", "--git-path", "index.lock").rstrip(b"\n") or b".git/index.lock")


def query_file(root: Path, path: Path, *arguments: str) -> bytes:
    """Calls query_git with path as the last argument."""
    return query_git(root, "--literal-pathspecs", *arguments, "--", path.relative_to(root).as_posix())


def query_git(root: Path, *arguments: str) -> bytes:
    """Returns the standard output of a local Git command, which is empty if Git cannot run.

    root must be that of the working copy. Git would take a subdirectory with HEAD, objects and refs for a repository, and obey its config.
    """
    try:
        command = [find_program("git"), "-c", "safe.bareRepository=explicit", *arguments]
        return subprocess.run(command, cwd=root, capture_output=True, creationflags=CREATION_FLAGS, check=False).stdout
    except OSError:
        return b""


class Job:
    """Runs commands in order, without a shell, until one fails. No method waits for a process.

    Output goes to temporary files, because a process would block on a full pipe between two calls of poll_result.
    """

    def __init__(self, program: str, root: Path, commands: Sequence[Command]) -> None:
        self.commands = commands
        self._program = program
        self.root = root
        self._remaining_commands = list(commands)
        self._notices: list[dict[str, Any]] = []
        self._process: subprocess.Popen[bytes] | None = None
        self._result: Result | None = None
        self._start_next_command()

    def poll_result(self) -> Result | None:
        """Returns the result of the last command with the notices of all, or None while a command runs."""
        if self._process is not None and self._process.poll() is not None:
            result = self._read_result(self._process.returncode)
            self._process = None
            self._notices += result.list_notices()
            if result.is_success and self._remaining_commands:
                self._start_next_command()
            else:
                self._result = Result(result.is_success, {**result.fields, "notices": self._notices})
        return self._result

    def cancel(self) -> None:
        """Signals the running command, which then leaves the queue and loses no work. poll_result reports its end."""
        self._remaining_commands.clear()
        if self._process is not None:
            self._process.terminate()

    def _start_next_command(self) -> None:
        arguments = list(self._remaining_commands.pop(0))
        if tuple(arguments[:2]) == CAUSAL_PREFIX:
            arguments[:2] = [self._program, "--json"]
        self._stdout, self._stderr = tempfile.TemporaryFile(), tempfile.TemporaryFile()  # noqa: SIM115 - _read_result closes both.
        try:
            self._process = subprocess.Popen(
                [find_program(arguments[0]), *arguments[1:]],
                cwd=self.root,
                # A prompt or an editor would wait for a terminal that Blender lacks.
                env={**os.environ, "GIT_TERMINAL_PROMPT": "0", "GIT_EDITOR": "true"},
                stdin=subprocess.DEVNULL,
                stdout=self._stdout,
                stderr=self._stderr,
                start_new_session=True,
                creationflags=CREATION_FLAGS,
            )
        except OSError as error:
            self._stdout.close()
            self._stderr.close()
            message = f"Cannot run {arguments[0]}: {error.strerror}. Set the path of git-causal in the add-on's preferences."
            self._result = Result(False, {"code": "internal", "message": message})

    def _read_result(self, exit_code: int) -> Result:
        with self._stdout, self._stderr:
            self._stdout.seek(0)
            self._stderr.seek(0)
            output, error_output = self._stdout.read(), self._stderr.read()
        try:
            fields = json.loads(output)
        except ValueError:
            fields = None
        if isinstance(fields, dict):
            return Result(exit_code == 0, fields)
        if exit_code == 0:  # Stock Git prints no JSON.
            return Result(True, {})
        message = error_output.decode(errors="replace").strip() or f"The command ended with exit code {exit_code}."
        return Result(False, {"code": "internal", "message": message})
