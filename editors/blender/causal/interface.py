"""The operators, the sidebar's panel, the indicator in the top bar, and the alert."""

import shlex
import textwrap
from typing import Any

import bpy

from .client import Remedy
from .document import UnsavedImagesError, refuse_unsaved_images
from .session import Session

LINE_WIDTH = 48


def get_program() -> str:
    return str(bpy.context.preferences.addons[__package__].preferences.program)


def show_alert() -> None:
    """Opens the panel's content as a popover. A timer has no window of its own, and background mode has none at all."""
    windows = bpy.context.window_manager.windows
    if not bpy.app.background and windows:
        with bpy.context.temp_override(window=windows[0]):
            bpy.context.window_manager.popover(lambda popover, _context: draw_session(popover.layout), ui_units_x=16)


session = Session(get_program, show_alert)


class Preferences(bpy.types.AddonPreferences):
    bl_idname = __package__

    program: bpy.props.StringProperty(  # type: ignore[valid-type]
        name="git-causal",
        description="The program's name on PATH, or its absolute path",
        default="git-causal",
    )

    def draw(self, _context: Any) -> None:
        self.layout.prop(self, "program")


class SessionOperator(bpy.types.Operator):
    """An operator that needs a file in a working copy, and no other action in progress."""

    @classmethod
    def poll(cls, _context: Any) -> bool:
        return session.document is not None and session.action is None

    def refuse(self, message: str) -> set[str]:
        self.report({"ERROR"}, message)
        return {"CANCELLED"}


class LockOperator(SessionOperator):
    """Take the latest edit of this file, and lock it"""

    bl_idname = "causal.lock"
    bl_label = "Lock"

    wait: bpy.props.BoolProperty(options={"SKIP_SAVE"})  # type: ignore[valid-type]

    def execute(self, _context: Any) -> set[str]:
        session.start_action([session.build_command("lock", "--wait" if self.wait else "--sync")])
        return {"FINISHED"}


class SubmitOperator(SessionOperator):
    """Save this file, publish it and release its lock"""

    bl_idname = "causal.submit"
    bl_label = "Submit"

    message: bpy.props.StringProperty(name="Message", options={"SKIP_SAVE"})  # type: ignore[valid-type]
    keep_lock: bpy.props.BoolProperty(name="Keep the lock")  # type: ignore[valid-type]

    def invoke(self, context: Any, _event: Any) -> Any:
        return context.window_manager.invoke_props_dialog(self, width=400)

    def execute(self, _context: Any) -> set[str]:
        if not self.message.strip():
            return self.refuse("Describe your edit in the message.")
        if refusal := session.find_submit_refusal():
            return self.refuse(refusal)
        try:
            refuse_unsaved_images("the submit would omit their changes")
            if session.document is not None and session.document.is_modified():
                bpy.ops.wm.save_mainfile()
        except (UnsavedImagesError, RuntimeError) as error:
            return self.refuse(str(error))
        if refusal := session.find_submit_refusal():  # A catch-up can overlap the save.
            return self.refuse(refusal)
        options = ["--keep-locks"] if self.keep_lock else []
        session.start_action([session.build_command("submit", f"--message={self.message}", *options)])
        return {"FINISHED"}


class UnlockOperator(SessionOperator):
    """Release the lock without an edit"""

    bl_idname = "causal.unlock"
    bl_label = "Unlock"

    def execute(self, _context: Any) -> set[str]:
        if session.document is not None and session.document.has_unsaved_work():
            return self.refuse("You have unsaved work. Submit it, or reload the file first.")
        session.start_action([session.build_command("unlock")])
        return {"FINISHED"}


class ReloadOperator(SessionOperator):
    """Load the file from disk again. Unsaved work is first written to a copy beside it"""

    bl_idname = "causal.reload"
    bl_label = "Reload"

    def execute(self, _context: Any) -> set[str]:
        try:
            session.reload()
        except (UnsavedImagesError, RuntimeError) as error:
            return self.refuse(str(error))
        return {"FINISHED"}


class RefreshOperator(SessionOperator):
    """Ask the server for the state of this file"""

    bl_idname = "causal.refresh"
    bl_label = "Refresh"

    def execute(self, _context: Any) -> set[str]:
        session.request_status()
        return {"FINISHED"}


class RemedyOperator(SessionOperator):
    """Review and run the suggested commands"""

    bl_idname = "causal.run_remedy"
    bl_label = "Run Commands"

    # A status can change the list between the click and the confirmation, so an index would not identify the remedy.
    key: bpy.props.StringProperty(options={"HIDDEN"})  # type: ignore[valid-type]
    value: bpy.props.StringProperty(options={"SKIP_SAVE"})  # type: ignore[valid-type]

    def find_remedy(self) -> Remedy | None:
        return next((remedy for remedy in session.list_remedies() if format_commands(remedy) == self.key), None)

    def invoke(self, context: Any, _event: Any) -> Any:
        return context.window_manager.invoke_props_dialog(self, width=400)

    def draw(self, _context: Any) -> None:
        draw_text(self.layout, self.key)
        if (remedy := self.find_remedy()) and remedy.placeholders:
            self.layout.prop(self, "value", text=remedy.placeholders[0])

    def execute(self, _context: Any) -> set[str]:
        session.discard_outdated_remedies()
        remedy = self.find_remedy()
        if remedy is None:
            return self.refuse("The file's state has changed, and this remedy no longer applies.")
        if remedy.placeholders and (not self.value or self.value.startswith("-")):
            return self.refuse(f"{remedy.placeholders[0]} must not be empty or start with a hyphen.")
        session.start_action(remedy.fill_placeholder(self.value))
        return {"FINISHED"}


class CancelOperator(bpy.types.Operator):
    """Stop the running command, or leave the queue"""

    bl_idname = "causal.cancel"
    bl_label = "Cancel"

    def execute(self, _context: Any) -> set[str]:
        session.cancel_action()
        return {"FINISHED"}


def format_commands(remedy: Remedy) -> str:
    return "\n".join(shlex.join(command) for command in remedy.commands)


def draw_text(layout: Any, text: str, is_alert: bool = False) -> None:
    column = layout.column(align=True)
    column.alert = is_alert
    for paragraph in text.splitlines():
        for line in textwrap.wrap(paragraph, LINE_WIDTH):
            column.label(text=line, translate=False)


def draw_session(layout: Any) -> None:
    if session.document is None:
        draw_text(layout, "This file is not in a working copy of git causal.")
        return
    description = session.describe_state()
    draw_text(layout, session.warning if session.warning.endswith(description) else description, not session.is_safe_to_edit())
    if session.waiters:
        draw_text(layout, f"Waiting for your locks: {', '.join(sorted(set(session.waiters)))}")
    for message in session.messages:
        draw_text(layout, message)
    if session.action is not None:
        layout.operator(CancelOperator.bl_idname)
        return
    layout.operator_context = "INVOKE_DEFAULT"
    for remedy in session.list_remedies():
        layout.operator(RemedyOperator.bl_idname, text=remedy.description, translate=False).key = format_commands(remedy)
    state = session.get_state()
    if state == "held" and not any("--wait" in format_commands(remedy) for remedy in session.remedies):
        layout.operator(LockOperator.bl_idname, text="Wait for the Lock").wait = True
    elif state in ("unlocked", "behind", "carried", ""):
        layout.operator(LockOperator.bl_idname, text="Get Latest and Lock" if state == "behind" else "Lock")
    elif state in ("locked", "new", "mergeable"):
        layout.operator(SubmitOperator.bl_idname)
    if state == "locked":
        layout.operator(UnlockOperator.bl_idname)
    row = layout.row()
    row.operator(ReloadOperator.bl_idname, text="Save a Copy and Reload" if session.document.is_modified() else "Reload")
    row.operator(RefreshOperator.bl_idname, text="", icon="FILE_REFRESH")


class SessionPanel(bpy.types.Panel):
    bl_idname = "CAUSAL_PT_session"
    bl_label = "Causal"
    bl_space_type = "VIEW_3D"
    bl_region_type = "UI"
    bl_category = "Causal"
    bl_ui_units_x = 16

    def draw(self, _context: Any) -> None:
        draw_session(self.layout)


def draw_indicator(header: Any, context: Any) -> None:
    if session.document is not None and context.region.alignment == "RIGHT":
        row = header.layout.row()
        row.alert = not session.is_safe_to_edit()
        text = textwrap.shorten(session.describe_state(), LINE_WIDTH, placeholder="...")
        row.popover(panel=SessionPanel.bl_idname, text=text, icon="LOCKED" if row.alert else "CHECKMARK")


CLASSES = (
    Preferences,
    LockOperator,
    SubmitOperator,
    UnlockOperator,
    ReloadOperator,
    RefreshOperator,
    RemedyOperator,
    CancelOperator,
    SessionPanel,
)
