"""Locks and submits the open .blend file through git-causal. See docs/editors.md."""

from pathlib import Path
from typing import Any

import bpy
from bpy.app.handlers import persistent

from .interface import CLASSES, draw_indicator, session
from .version import is_recovery

bl_info = {
    "name": "Causal",
    "description": "Lock, catch up and submit the open file",
    "blender": (3, 4, 0),
    "location": "Top bar, and 3D Viewport > Sidebar > Causal",
    "category": "System",
}

POLL_INTERVAL_SECONDS = 0.25


def get_open_path() -> Path | None:
    return Path(bpy.data.filepath).resolve() if bpy.data.filepath else None


@persistent
def handle_load(read_path: str | None, *_arguments: Any) -> None:
    session.finish_load(get_open_path(), is_recovery(read_path))


def follow_open_file() -> None:
    """Follows a file that was loaded before the add-on was enabled. It may be from a recovery, and so have unsaved work."""
    if session.document is None:
        session.finish_load(get_open_path(), may_be_recovered=True)


@persistent
def handle_save_start(*_arguments: Any) -> None:
    session.prepare_save()


@persistent
def handle_save_end(*_arguments: Any) -> None:
    session.finish_save(get_open_path())


@persistent
def handle_undo(*_arguments: Any) -> None:
    if session.document is not None:
        session.document.mark_modified()


def poll_session() -> float:
    """Advances the session, and redraws the windows if its text has changed. It returns the delay of the next call."""
    session.poll_jobs()
    view = repr((session.describe_state(), session.messages, session.waiters))
    if bpy.context.window_manager.causal_view != view:
        bpy.context.window_manager.causal_view = view
    return POLL_INTERVAL_SECONDS


HANDLERS = (
    (bpy.app.handlers.load_post, handle_load),
    (bpy.app.handlers.save_pre, handle_save_start),
    (bpy.app.handlers.save_post, handle_save_end),
    (bpy.app.handlers.undo_post, handle_undo),
    (bpy.app.handlers.redo_post, handle_undo),
)


def register() -> None:
    for registered_class in CLASSES:
        bpy.utils.register_class(registered_class)
    # The API cannot tag the top bar for a redraw, but a change of a property with an update function redraws every window.
    bpy.types.WindowManager.causal_view = bpy.props.StringProperty(update=lambda _owner, _context: None)
    bpy.types.TOPBAR_HT_upper_bar.prepend(draw_indicator)
    for handlers, handler in HANDLERS:
        handlers.append(handler)
    # bpy.data is inaccessible during registration, so a timer examines the file that is already open.
    bpy.app.timers.register(follow_open_file)
    bpy.app.timers.register(poll_session, first_interval=POLL_INTERVAL_SECONDS, persistent=True)


def unregister() -> None:
    session.open_file(None)
    session.update_marker()
    if bpy.app.timers.is_registered(poll_session):
        bpy.app.timers.unregister(poll_session)
    for handlers, handler in HANDLERS:
        handlers.remove(handler)
    bpy.types.TOPBAR_HT_upper_bar.remove(draw_indicator)
    del bpy.types.WindowManager.causal_view
    for registered_class in reversed(CLASSES):
        bpy.utils.unregister_class(registered_class)
